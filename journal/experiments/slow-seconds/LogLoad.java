import io.landfall.replication.log.FileSharedLog;
import io.netty.buffer.Unpooled;

/// The log alone, fed as four loops would: java -cp 'target/dist/lib/*' LogLoad.java FOLDER MB_A_SECOND
void main(String[] args) throws Exception {
    int blocksPerSecond = 3000, seconds = 8;
    byte[] block = new byte[Integer.parseInt(args[1]) * 1_000_000 / blocksPerSecond];
    var syncs = new AtomicLong();
    var waited = new AtomicLong();
    try (FileSharedLog log = FileSharedLog.openAlone(Path.of(args[0]), 1 << 30)) {
        log.replay((_, _) -> {});
        log.timeSyncs(_ -> syncs.incrementAndGet());
        long start = System.nanoTime(), cpu = 0;
        for (long i = 0; i < seconds * blocksPerSecond; i++) {
            LockSupport.parkNanos(start + i * 1_000_000_000 / blocksPerSecond - System.nanoTime());
            long now = System.nanoTime();
            log.append(Unpooled.wrappedBuffer(block), _ -> waited.addAndGet(System.nanoTime() - now));
        }
        for (Thread thread : Thread.getAllStackTraces().keySet()) {
            if (thread.getName().startsWith("log-")) cpu += java.lang.management.ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId());
        }
        long written = Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ")[1]);
        IO.println("%d syncs/s, %.3f cores, %.1f MB/s, mean wait %d us".formatted(
                syncs.get() / seconds, cpu / 1e9 / seconds, written / 1e6 / seconds, waited.get() / 1000 / seconds / blocksPerSecond));
    }
}
