# Recall and NDCG counted a padded label as relevant

With rows of logits and `padding=0`, a padded query counted as one whose relevant item is 0.

**Cause.** Padding was only ever tried as -1, which is no item's place.

**Fix.** Such a query has no relevant item.

**Test.** In `tests/client/test_rankings.py`.
