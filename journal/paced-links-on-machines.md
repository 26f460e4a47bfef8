# Paced links and gathered leaders, on separate machines

**The questions,** which one host cannot answer because its packets cost almost nothing:

1. On five 8-core machines at 30,000 bookings a second, which budget of writes gives the shortest waits, and does a node with cores of its own need any beat?
2. Is the median on thirty machines within a tenth of that on five, and which budget carries 200,000 a second?
