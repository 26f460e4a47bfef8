# A collection's leader in flat memory

**The problem.** A collection's leader cost 47 to 50 µs of a booking's 430, for four parts and two reads. Its rules are cheap. The profile was flat, and nearly each line of it was the first touch of an object.
