# The checker rejects a bound of the cut LP on a graph with huge costs

Class 5. Open. Found by the fuzzer of odd files, in one of 4,220.

**Seen.** On 216 vertices with 54 groups and costs of up to 10^14, with seven techniques switched off: "presolve, piece 0: the bound is 0, short of 577749659650207694". That is about 2^59.
The piece is done again without the cut LP, and the right optimum is proved. With `--no-verify` the answer is the same, and with the defaults nothing is rejected.

**Cause.** Not found. It shows at 621ab349 and not at da3c0be5. Two guesses, neither tried: the duals of [supple steps](../supple-steps.md) make a sum of the witness overflow, or the witness that 3f7a4256 no longer makes again was needed.

**Test.** `test_a_bound_near_the_largest_cost_passes` in `tests/test_rejections.py`, an expected failure.
