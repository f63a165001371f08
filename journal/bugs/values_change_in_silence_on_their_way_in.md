# Values change in silence on their way in

**Found by** the test pass on clients, and confirmed by the second one. `dd8ab6c7` has it.

**How it showed.** 1e300 became infinity in a float32 variable, an int64 tensor wrapped in an int32 one, a masked array lost its mask, and a bag of an integer table cut its weights short. Arrow's booleans were refused as a feed.

**Cause.** `to_array`, `Variable._value` and `_sum_bags` each cast with no check.

**Fix.** The first three are refused, and the weights are promoted. A number in arithmetic still overflows, as in NumPy. Arrow's booleans go through NumPy.

**Cost.** A float64 array for a float32 variable is converted twice in a write, once to check it. An update of int32 by int64 has one more check.

**Test.** `tests/graph/test_nothing_lost_in_silence.py`.
