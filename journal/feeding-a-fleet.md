# Feeding a fleet from one planner

**The questions for separate machines.** A planner of ten million premises, its deputy and their successor take about 19 GB each, and on one machine they talk over loopback. So only real machines can say:

1. How many bytes a second does a planner get out to its own site, and what fills the slow links?
2. Why did its death begin a whole round again, and which peer ran short of memory?
