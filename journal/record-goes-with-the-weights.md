# The record of files goes with the weights

**Problem.** With `only_new`, three programs had a warm start train on old files again, or skip some. A source's record was copied by the first compile that read the dataset, only once, and only from the source's own variables. Where it was missing, nothing had been read.

| Option | Why not |
|---|---|
| At `fit`, compare the weights' provenance with one kept in the ledger | A second warm start from the same checkpoint has the same provenance, and a fork replaces all of it |
| Drop the dataset's variables, and import the source's in their place | A compile that fails, or that makes one layer, would destroy a sound record. Without `only_new` the position must begin afresh |
| Read the source's record in a scratch workspace | Every warm start would need room under the limit on workspaces |
| Mark the dataset by a step | A rollback undoes the step, and leaves the weights at their first values |
| **Copy the records, and make a marker anew, as first values just before the weights** | Chosen |

The marker, `NAME/origin`, is dropped and made just as the weights are, so restores, rollbacks and forks need no code. It is made with every dataset, since a restore keeps a variable that its checkpoint lacks.
The copies cannot be in the weights' own compile: which to take depends on the value of the source's marker. So they come first, and a marker counts only for weights that have its provenance.

A whole model's record replaces the dataset's own. If only some weights came, or all began cold beside a used dataset, `fit` goes on only if the records agree on tonight's files.
Starting afresh would be right for a cold model, but not for one whose values are then written, so it is a refusal. Weights that are given as arrays in a new workspace cannot be told from an initializer, and count as untrained.
So do those of a checkpoint that has no dataset and no marker, since it looks just like one of a model that was fed. `dd8ab6c7` left such a checkpoint if it made a warm model's weights and never compiled its dataset.

**What failed.** The first version looked for a source's datasets by their positions, and so lost the record through a link that had only made the weights. `tests/cluster/test_data_histories.py` found that in 3 of 60 seeds.
It also took any graph whose weights all came from one checkpoint for a whole model, so reading a teacher from the source would have set the record back.

**Cost.** A warm start from a workspace with datasets makes two or three more compiles for each, and copies their records even without `only_new`. A dataset has one more variable.
