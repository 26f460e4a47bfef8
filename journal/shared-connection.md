# Both directions on one connection

## The problem

Each node sent only on the connections that it had opened. So TCP had no data to put its acknowledgements on, and they were about 30% of all packets.

[Two paced senders on loopback](experiments/speed/bare-acks.py) drew this many bare acknowledgements for each packet of data:

| Largest packet | Gap, ms | Bytes a write | One way each | That, with `TCP_QUICKACK` off after each read | Shared |
| --- | --- | --- | --- | --- | --- |
| 64 KiB | 1 | 300 or 5,000 | 1.0 | 0.5 | 0.09, 0.07 |
| 64 KiB | 20 | 300 | 1.03 | 0.53 | 0.13 |
| 1,500 | 1 | 300 | 1.0 | 0.5 | 0.08 |
| 1,500 | 4 | 2,000 | 0.53 | 0.43 | 0.39 |
| 1,500 | 1 | 5,000 | 0.25 | 0.25 | 0.24 |

So sharing pays for writes that fit in a packet, which are those of a large cluster, and gains nothing for larger ones.

## Options

| Option | Verdict |
| --- | --- |
| One connection, with a hello each way | Halves the sockets too. But a node would then send to whoever called in a peer's name, and not to the process at that peer's address. The caller's certificate would need a second check of its host, and the rules for superseded runs and moved addresses, which the simulator has tested, would change. Not built |
| **Both dial, and one carries** | Every message still goes to the process that its sender dialled, and is still judged by the hello that its sender gave. The simulator's network stays a true model |

Each hello ends with a random token. The lower-numbered node tells its own connection's token on the one that the higher opened, and the higher answers in kind before its first frame.
Frames that then come back are handed to the other connection's `InboundHandler`, which refuses a superseded run and gives signs of life as before.

## What it costs

- Messages may be reordered once when sharing begins or ends, as the network has always allowed.
- A cut of the shared connection alone, such as a firewall in front of one peer port, now also loses the other direction for up to two seconds.
- Signs of life wait behind the peer's frames, so those frames must count as such. The first version stopped there, and a node whose own frames were being dropped would never have found out.
  Now the higher node leaves a connection on which it has heard nothing for 1.5 s. `SharedConnectionTest` has both cuts.

## Result

Ten nodes on one machine, by the kernel's counts for their peer sockets, drew **0.13, 0.16 and 0.17** bare acknowledgements a packet in three runs. Earlier counts on 5 to 20 nodes had 0.4 to 0.8.
What that alone takes off a booking's wait on separate machines was not measured.
