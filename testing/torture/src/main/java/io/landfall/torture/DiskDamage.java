package io.landfall.torture;

import io.landfall.torture.TortureNemesis.Fault;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/// Spoils one file of a node, without knowing what the file is for. What it has set aside is left alone.
final class DiskDamage {
    private static final int BLOCK_BYTES = 4096;

    private final Run run;
    private final Nodes nodes;
    private final RandomGenerator random;
    /// Always the same two, because damage can lie unnoticed and no more than two disks may be bad at once.
    private final List<Integer> victims;

    DiskDamage(Run run, Nodes nodes, RandomGenerator random) {
        this.run = run;
        this.nodes = nodes;
        this.random = random;
        victims = nodes.shuffled(random).subList(0, 2);
    }

    private interface Harm {
        void to(Path file, long position) throws IOException;
    }

    List<Fault> all() {
        return List.of(
                fault("flipped_bit", this::flipBit),
                fault("zeroed_block", DiskDamage::zeroBlock),
                fault("cut_file", DiskDamage::cut),
                fault("deleted_file", (file, _) -> Files.delete(file)));
    }

    private Fault fault(String name, Harm harm) {
        return new Fault(name, () -> {
            int node = victims.get(random.nextInt(victims.size()));
            nodes.damage(node, () -> spoil(nodes.cluster().data(node), name, harm));
        });
    }

    private void spoil(Path data, String name, Harm harm) {
        try (Stream<Path> all = Files.walk(data)) {
            List<Path> files = all.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .filter(path -> !path.startsWith(data.resolve("set-aside")))
                    .sorted()
                    .toList();
            if (!files.isEmpty()) {
                Path file = pick(files);
                long position = random.nextLong(Files.size(file));
                run.note("%s: %s, at %d of %d".formatted(name, data.relativize(file), position, Files.size(file)));
                harm.to(file, position);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /// Half the time the larger files are favoured, as a real disk favours them.
    private Path pick(List<Path> files) {
        return random.ints(random.nextBoolean() ? 1 : 5, 0, files.size())
                .mapToObj(files::get)
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private void flipBit(Path file, long position) throws IOException {
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            open.seek(position);
            int old = open.read();
            open.seek(position);
            open.write(old ^ (1 << random.nextInt(8)));
        }
    }

    private static void zeroBlock(Path file, long position) throws IOException {
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            long start = position - position % BLOCK_BYTES;
            open.seek(start);
            open.write(new byte[(int) Math.min(BLOCK_BYTES, open.length() - start)]);
        }
    }

    private static void cut(Path file, long position) throws IOException {
        try (var open = new RandomAccessFile(file.toFile(), "rw")) {
            open.setLength(position);
        }
    }
}
