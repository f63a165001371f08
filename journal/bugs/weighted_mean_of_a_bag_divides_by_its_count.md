# The weighted mean of a bag divides by its count

**Found** at `3369f216`, by trying public reports on other tools.

**How it showed.** `embedding_bag(mode="mean", weights=...)` divided by the number of ids. The guide gives it as the equal of TensorFlow's `embedding_lookup_sparse`, which divides by the total weight.

**Fix.** It divides by the total, and gives zeroes where that is 0. PyTorch refuses the combination, but so would we then refuse what a user of TensorFlow writes every day. The changelog says how to keep the old divisor.

**Test.** `test_a_weighted_mean_divides_by_the_total_weight` in `tests/graph/test_training_aids.py`, for ragged and even bags, whole and in parts, with the weights' gradient.
