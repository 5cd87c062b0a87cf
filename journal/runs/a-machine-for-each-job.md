# A machine for each job

**The questions.** Since [the last run](eight-core-machines.md) each job of a batch gets a machine of its own, files travel differently, and the slowest maps have new methods.
One machine of 32 cores cannot give 40 jobs eight cores each, so it leaves three things open.

1. What now decides the quarter's time: the upload, or which map?
2. Does Leipzig's curve, which is about 20 solves at once, take at most three times one solve?
3. How long do regions that nobody tuned to take on such a fleet, up to a million premises?

The smallest cluster for the first is again 42 machines. The others run on it side by side.
