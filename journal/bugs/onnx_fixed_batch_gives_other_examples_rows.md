# An ONNX model with a fixed batch gave other examples' rows

**How it showed.** A model that was exported for one row took four, and gave each the first one's states.

**Cause.** The first axis was not held to its declared length, and a constant that came from that length broadcast.

**Fix.** Every declared length is held: when the graph is built if the input's is known, and otherwise in each step.

**Test.** `test_an_input_is_held_to_the_batch_that_the_model_was_exported_for`, in `tests/onnx_models/test_models.py`.

**Cost.** A file that fixed its batch needlessly must be exported again to take another.
