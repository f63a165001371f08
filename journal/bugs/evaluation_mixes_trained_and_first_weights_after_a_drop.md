# Evaluation mixes trained and first weights after a drop

**Found** at `dd8ab6c7`, by the independent test pass on connectors.

**How it showed.** An evaluation beside a drop gave an AUC of 0.5 for 1, and made the variable again.

**Cause.** A drop takes no step number, and any step makes the variables that it lacks.

**Fix.** Its step has no first values, and it compares its variables' ids before and after. The first fix refused every variable that had begun as an array, which a test pass on it found.

**Test.** `tests/client/test_evaluate_beside_changes.py`.

**Cost.** Two listings of the variables. `VariableInfo` has one more field.
