# A record that was begun after 0.2 passes for whole

**Found** by the test pass on the fixes of datasets.

**How it showed.** A model was trained under 0.2, and then under `dd8ab6c7` without `only_new`. Its first night with `only_new` trained on 0.2's files again.

**Cause.** `dd8ab6c7`'s record has no sign that files were read before it began.

**Fix.** Any of its records that was kept without `only_new` counts as partial, so that night is refused until `resume` says what was read. A program that already had `only_new` goes on unasked. If it has never named 0.2's files, nothing anywhere shows them, and the changelog gives the step.

**Test.** `test_a_record_that_release_0_3_kept_without_only_new_may_lack_the_files_of_0_2` in `tests/cluster/test_data_records.py`.
