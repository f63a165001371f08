# Changed offsets of a fed matrix pass

**Found** while [changed offsets](changed_offsets_pass_in_their_commonest_forms.md) were fixed. It was what remained of that bug.

**How it showed.** Two columns of a fed matrix traded offsets, and the same ids got other rows. So did the one input of a step that only scores.

**Cause.** A feature's offset was recorded under its name, and such a column has none. Offsets along any axis but the last were not seen at all.

**Fix.** A column is known by its place, or by its order if the matrix has another width ([the options](../following-ids-to-their-hashes.md)). A step that only scores one input is compared with the record, and adds nothing to it.

**Cost.** A program that reorders or replaces columns must drop `NAME/hashed` once. A scorer that gives a trained input's name to another feature must rename it.

**Test.** `tests/cluster/test_offsets.py`.
