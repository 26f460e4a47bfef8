package io.landfall.bench.team;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/// The load generators of one run, each connected to every other. They take the same steps in the same order, and
/// pass each other only claims and figures. If one fails, all do, since its answers could not be checked.
public final class Team implements AutoCloseable {
    public interface Writer {
        void write(int toGenerator, DataOutput out) throws IOException;
    }

    public interface Reader {
        void read(DataInput in) throws IOException;
    }

    private static final Duration JOIN_LIMIT = Duration.ofMinutes(2);
    private static final Duration JOIN_PAUSE = Duration.ofMillis(100);

    private record Mate(Socket socket, DataInputStream in, DataOutputStream out) {
        static Mate on(Socket socket) throws IOException {
            socket.setTcpNoDelay(true);
            socket.setKeepAlive(true);
            return new Mate(
                    socket,
                    new DataInputStream(new BufferedInputStream(socket.getInputStream())),
                    new DataOutputStream(new BufferedOutputStream(socket.getOutputStream())));
        }
    }

    private final int self;
    private final Map<Integer, Mate> mates = new TreeMap<>();

    private Team(int self) {
        this.self = self;
    }

    public static Team alone() {
        return new Team(0);
    }

    /// Returns once all have joined. Each calls those before it, and is called by those after it.
    ///
    /// @param plan must be the same for all
    public static Team join(List<String> addresses, int self, String plan) throws IOException, InterruptedException {
        Team team = new Team(self);
        String agreed = addresses + " " + plan;
        try (ServerSocket door = new ServerSocket()) {
            door.setReuseAddress(true);
            door.setSoTimeout((int) JOIN_LIMIT.toMillis());
            door.bind(resolve(addresses.get(self)));
            for (String earlier : addresses.subList(0, self)) {
                team.greet(Mate.on(call(earlier)), agreed);
            }
            while (team.size() < addresses.size()) {
                team.greet(Mate.on(door.accept()), agreed);
            }
        } catch (IOException e) {
            team.close();
            throw new IOException("the generators could not meet: " + e.getMessage(), e);
        }
        return team;
    }

    private static Socket call(String address) throws IOException, InterruptedException {
        for (long start = System.nanoTime(); ; Thread.sleep(JOIN_PAUSE)) {
            try {
                InetSocketAddress at = resolve(address);
                return new Socket(at.getHostString(), at.getPort());
            } catch (IOException notYet) {
                if (System.nanoTime() - start > JOIN_LIMIT.toNanos()) {
                    throw new IOException("none answers at " + address, notYet);
                }
            }
        }
    }

    private static InetSocketAddress resolve(String address) {
        if (!address.matches("\\S+:\\d{1,5}")) {
            throw new IllegalArgumentException("give each generator as HOST:PORT, not as " + address);
        }
        int colon = address.lastIndexOf(':');
        return new InetSocketAddress(address.substring(0, colon), Integer.parseInt(address.substring(colon + 1)));
    }

    private void greet(Mate mate, String agreed) throws IOException {
        mate.out.writeInt(self);
        mate.out.writeUTF(agreed);
        mate.out.flush();
        int other = mate.in.readInt();
        if (!mate.in.readUTF().equals(agreed) || other == self || mates.putIfAbsent(other, mate) != null) {
            mate.socket.close();
            throw new IOException("give all the same options, and each its own --generator");
        }
    }

    public int self() {
        return self;
    }

    private int size() {
        return mates.size() + 1;
    }

    /// The generator that looks after a collection or a node.
    public int ownerOf(String name) {
        // Multiplied, because names that differ in one digit have neighbouring hash codes.
        return ((name.hashCode() * 0x9E3779B9) >>> 8) % size();
    }

    public boolean owns(String name) {
        return ownerOf(name) == self;
    }

    /// Returns once every generator has come this far.
    public void meet() {
        exchange((_, _) -> {}, _ -> {});
    }

    /// Writes something for each of the others, and then reads what each wrote for this one. All the writing is done
    /// before any reading, so the reader may change what the writer uses.
    public void exchange(Writer writer, Reader reader) {
        List<CompletableFuture<Void>> sending = new ArrayList<>();
        int at = self;
        try {
            for (var mate : mates.entrySet()) {
                ByteArrayOutputStream bytes = new ByteArrayOutputStream();
                writer.write(mate.getKey(), new DataOutputStream(bytes));
                sending.add(CompletableFuture.runAsync(() -> send(bytes, mate.getValue()), Thread::startVirtualThread));
            }
            for (var mate : mates.entrySet()) {
                at = mate.getKey();
                byte[] bytes = new byte[mate.getValue().in.readInt()];
                mate.getValue().in.readFully(bytes);
                reader.read(new DataInputStream(new ByteArrayInputStream(bytes)));
            }
        } catch (IOException e) {
            throw new IllegalStateException("generator " + at + " has gone, so the run cannot be checked", e);
        }
        sending.forEach(CompletableFuture::join);
    }

    private static void send(ByteArrayOutputStream bytes, Mate to) {
        try {
            to.out.writeInt(bytes.size());
            bytes.writeTo(to.out);
            to.out.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public void close() throws IOException {
        for (Mate mate : mates.values()) {
            mate.socket.close();
        }
    }
}
