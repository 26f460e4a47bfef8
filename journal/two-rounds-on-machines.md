# The two-round path on separate machines

On one machine packets are free, the five nodes share one disk, and no link has a delay. So one machine cannot say where a booking waits on separate ones, nor what a lost zone costs there.

## The first sitting

**The questions,** for five machines of 8 cores and three generators.
At 30,000 bookings a second in two rounds, which code takes the loops' time, and which deliberate waits (the beat, the packet budget, the number of loops) make a typical booking take three times its limit?
When a zone of two is cut off and returns, what holds the rate down?

**A question that those runs raised.** Each had ten slow seconds, from 60 s after its nodes' start, whatever the rate. Is that the product or the machine?

**The question for 25 machines of 2 cores.** Which packet budget carries 30,000 a second there, and which is best at a fifth of that? One machine cannot tell, since its packets cost almost nothing.

## The second sitting

**The questions,** for the same two shapes, after the first changes to catching up, the loops, the packet budget and shunning.
When three machines are left, do pinned loops keep the other threads from idle cores? What does a machine that loses two cores cost?
Do 25 small machines now carry the peak from their ramp on, and are collections of an untouched heap what deposes their leaders?

## The third sitting

**The questions,** for the same two shapes. Does the rate of 25 small machines still swing, now that an overload's excess stays in the client, and how much of their trouble is the optimising compiler?
What do a lost zone, and a second failure while a node catches up, now cost five large ones at 30,000 a second?

## Workloads that nobody tuned to

**The question.** Do 20 newly drawn workloads and `shippers` recover from a cold start near their ceiling, and hold most of it at three times the rate?
On one machine the benchmark takes the nodes' cores just when it overloads them, so it cannot tell. Seven clusters of five 4-core machines, each with one generator, take three workloads each.

**The question that followed.** Three of the first seven committed less in the overload than with `3d387ffe`. Which change lost that?

## The last sitting

**The question.** Does the finished build reach its targets, in three turns with `3d387ffe` on the same machines?
Three clusters of five 8-core machines take one case each: the peak with a robbed machine, half the peak, and a lost zone. A fourth has 25 machines of 2 cores.
