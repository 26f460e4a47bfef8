import java.nio.ByteBuffer;
import java.util.*;
import org.rocksdb.*;

/// How often each policy of tiered compaction rewrites a row, and how many runs a read then meets, on tiny runs in memory.
///
///     java -cp 'target/dist/lib/*' MergePolicies.java TINY_SHARE WIDTH:MOST_RUNS:SIZE_RATIO:STYLE...
///
/// Flushes vary by a quarter, as checkpoints do, and TINY_SHARE of them have a few rows only. A sixth of the rows overwrite others.
public class MergePolicies {
    public static void main(String[] args) throws Exception {
        RocksDB.loadLibrary();
        for (String policy : List.of(args).subList(1, args.length)) {
            String[] part = policy.split(":");
            int most = Integer.parseInt(part[1]);
            Properties text = new Properties();
            text.put("compaction_options_universal", "{min_merge_width=%s;max_read_amp=%d;size_ratio=%s;stop_style=kCompactionStopStyle%sSize;max_size_amplification_percent=400}"
                    .formatted(part[0], most, part[2], part[3]));
            Statistics counts = new Statistics();
            Options options = new Options(new DBOptions(), ColumnFamilyOptions.getColumnFamilyOptionsFromProps(text))
                    .setEnv(new RocksMemEnv(Env.getDefault())).setCreateIfMissing(true).setStatistics(counts).setInfoLogLevel(InfoLogLevel.FATAL_LEVEL)
                    .setCompactionStyle(CompactionStyle.UNIVERSAL).setNumLevels(most).setCompressionType(CompressionType.NO_COMPRESSION)
                    .setLevel0FileNumCompactionTrigger(Integer.parseInt(part[0])).setLevel0SlowdownWritesTrigger(200).setLevel0StopWritesTrigger(200);
            Random random = new Random(1);
            StringBuilder line = new StringBuilder("%-20s".formatted(policy));
            try (RocksDB rocks = RocksDB.open(options, "/store"); WriteOptions unlogged = new WriteOptions().setDisableWAL(true)) {
                double runs = 0, passes = 0;
                int from = 0;
                for (int flush = 1; flush <= 2000; flush++) {
                    for (int rows = random.nextDouble() < Double.parseDouble(args[0]) ? 2 : random.nextInt(45, 76); rows > 0; rows--) {
                        long key = random.nextInt(6) == 0 ? random.nextInt(200) : random.nextLong();
                        rocks.put(unlogged, ByteBuffer.allocate(8).putLong(key * 0x9E3779B97F4A7C15L).array(), new byte[1000]);
                    }
                    rocks.flush(new FlushOptions().setWaitForFlush(true));
                    do Thread.sleep(0, 300_000); while (rocks.getLongProperty("rocksdb.num-running-compactions") > 0);
                    runs += rocks.getColumnFamilyMetaData().levels().stream().mapToInt(level -> level.level() == 0 ? level.files().size() : Math.min(1, level.files().size())).sum();
                    passes += 1.0 * counts.getTickerCount(TickerType.COMPACT_WRITE_BYTES) / counts.getTickerCount(TickerType.FLUSH_WRITE_BYTES);
                    if (flush == 20 || flush == 80 || flush == 400 || flush == 2000) {
                        line.append(" | to %d: %.2f passes, %.0f runs".formatted(flush, passes / (flush - from), runs / (flush - from)));
                        runs = passes = 0;
                        from = flush;
                    }
                }
            }
            System.out.println(line);
        }
    }
}
