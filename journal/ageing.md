# Ageing

Five 8-core machines (AMD EPYC) in one zone, each with a 4 GiB heap and 24 GB of free disk, and one or two more for the load. Their network
is slower than a real one. Every figure is from a single run.

## The first 115 million

`bench --workload small --clients 8000 --seconds 120`, again and again. The rate did not fall: 156, 153, 149, 150, 158 and 165 thousand a second.
The first run reported effects that none of its outcomes explained. A second benchmark had been left running on the same collections; the other five were clean.

A node's memory went from 3.1 to 3.4 GiB as RocksDB's cache filled, and its live heap stayed under 270 MiB. An outcome took 60 bytes and its
change 45. Killed under load with 15 GB of state and a full log, a node served again after 4.3 s, and 3.9 s with the page cache emptied.
