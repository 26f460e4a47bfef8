# Where the time goes at full size

**The questions,** which one machine cannot answer, since its packets are free and its five nodes share one disk and one pool of cores.
On five machines, and on 25 and 100 small ones, how far is a booking's wait from the least that the hardware allows, with two rounds and with a convoy? Are the machines busy, late or waiting? And at what rate does each shape stop holding?
