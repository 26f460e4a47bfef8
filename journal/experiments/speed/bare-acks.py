"""Bare TCP acknowledgements for each data packet between two paced senders, on loopback."""
import random, select, socket, struct, time

def pair(mss):
    with socket.socket() as server:
        if mss: server.setsockopt(6, socket.TCP_MAXSEG, mss)
        server.bind(("127.0.0.1", 0)); server.listen()
        ends = socket.create_connection(server.getsockname()), server.accept()[0]
    for end in ends: end.setsockopt(6, socket.TCP_NODELAY, 1)
    return ends

def run(mode, gap, size, mss):
    (a, b), (c, d) = pair(mss), pair(mss)
    due = {a: 0, (b if mode == "shared" else c): 0}
    end = time.time() + 1.5
    while (now := time.time()) < end:
        for s in due:
            if now >= due[s]:
                s.send(bytes(int(size * random.uniform(.4, 1.6)))); due[s] = now + gap * random.uniform(.8, 1.4)
        for s in select.select([a, b, c, d], [], [], max(0, min(due.values()) - time.time()))[0]:
            s.recv(1 << 20)
            if mode == "delayed": s.setsockopt(6, socket.TCP_QUICKACK, 0)
    infos = [s.getsockopt(6, socket.TCP_INFO, 160) for s in (a, b, c, d)]
    total, data = (sum(struct.unpack_from("I", i, at)[0] for i in infos) for at in (136, 156))
    return round(total / data - 1, 2)

for mss in (0, 1448):
    for gap, size in ((.001, 300), (.001, 5000), (.004, 2000), (.02, 300)):
        print(mss, gap, size, {m: run(m, gap, size, mss) for m in ("one-way", "delayed", "shared")})
