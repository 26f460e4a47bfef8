package io.landfall.storage;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Env;
import org.rocksdb.HyperClockCache;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;

/// RocksDB's options, and the native objects behind them. `journal/storage.md` has the measurements.
///
/// Memory is taken only as it is used, and is at most the cache, two sets of its buffers and ours: about 1.7 GiB.
/// A node with a heap under 3 GiB has a small share of its machine, and takes less in proportion.
final class RocksOptions implements AutoCloseable {
    private static final long MIB = 1 << 20;
    private static final long SCALED_MIB = Math.min(MIB, Runtime.getRuntime().maxMemory() / 3072);
    private static final long CACHE_BYTES = 448 * SCALED_MIB;
    private static final long LARGE_BUFFER_BYTES = 128 * SCALED_MIB;

    /// More than a usual load writes between two checkpoints of the log, each of which flushes. Every other flush would
    /// make the runs smaller, and so add to the times that compaction rewrites each row.
    static final long ALL_BUFFERS_BYTES = 400 * SCALED_MIB;

    /// For the [WriteBuffers]. As [#ALL_BUFFERS_BYTES], it should last from one checkpoint to the next.
    static final long WRITE_BUFFERS_BYTES = 320 * SCALED_MIB;

    private static final long SMALL_BUFFER_BYTES = 32 * SCALED_MIB;

    /// Of each family: the one in use, and those that wait to be flushed.
    static final int BUFFERS = 3;

    private static final int LEAST_MERGED_RUNS = 12;
    private static final int MOST_MERGED_RUNS = 20;

    private final Deque<AbstractNativeReference> owned = new ArrayDeque<>();
    private final Cache cache = own(new HyperClockCache(CACHE_BYTES, 0, -1, false));

    private final RateLimiter background = own(new RateLimiter(BackgroundRate.LEAST_BYTES_PER_SECOND, 10_000));

    /// The most that [NegativeLookupCache] may take. It needs about a thousandth of what the store has on disk, so
    /// a node of full size is limited by its machine and not by its heap.
    static long keyFilterBytes() {
        long machine =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return (SCALED_MIB == MIB ? machine : Runtime.getRuntime().maxMemory()) / 8;
    }

    RateLimiter limiter() {
        return background;
    }

    DBOptions database() {
        // Compactions can wait. Flushes cannot, because writes and log trimming wait for them.
        Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW);
        return own(new DBOptions())
                .setCreateIfMissing(true)
                .setCreateMissingColumnFamilies(true)
                // With no log, this alone keeps the tables at one moment after a crash.
                .setAtomicFlush(true)
                .setDbWriteBufferSize(ALL_BUFFERS_BYTES)
                .setAvoidFlushDuringShutdown(true)
                // With only two compactions at once, two long ones let small files pile up until writes stalled.
                .setMaxBackgroundJobs(6)
                // Keeps little in the disk's queue, since the Raft log's fsync waits behind it.
                .setBytesPerSync(MIB)
                .setStrictBytesPerSync(true)
                .setRateLimiter(background)
                .setAllowFAllocate(false)
                // Inserts that run side by side would ignore the hint of `keys()`.
                .setAllowConcurrentMemtableWrite(false)
                .setEnableWriteThreadAdaptiveYield(false)
                .setAvoidUnnecessaryBlockingIO(true)
                .setMaxOpenFiles(4096)
                .setMaxFileOpeningThreads(2)
                .setMaxBgErrorResumeCount(0)
                .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
                .setMaxLogFileSize(4 * MIB)
                .setKeepLogFileNum(3)
                .setStatsDumpPeriodSec(0)
                .setStatsPersistPeriodSec(0);
    }

    ColumnFamilyOptions small() {
        return family(new ColumnFamilyOptions(), SMALL_BUFFER_BYTES).setTableFormatConfig(blocks());
    }

    /// The filters hide the many runs. They grow with the data, so they are cached in small pieces.
    ColumnFamilyOptions keys() {
        Properties withoutSetters = new Properties();
        // A save's keys are sorted, so each is inserted by searching on from the last.
        withoutSetters.put("memtable_insert_with_hint_prefix_extractor", "rocksdb.FixedPrefix." + KeyPrefix.BYTES);
        return tiered(withoutSetters).setMemtableWholeKeyFiltering(true).setMemtablePrefixBloomSizeRatio(0.005);
    }

    /// Values go to blob files once, and compaction moves only their keys.
    ColumnFamilyOptions history() {
        return tiered(new Properties())
                .setEnableBlobFiles(true)
                .setMinBlobSize(256)
                // Keys and IDs repeat within a row.
                .setBlobCompressionType(CompressionType.LZ4_COMPRESSION);
    }

    /// Tiered compaction rewrites each row far less often than levelled, the more so the more runs it waits for. A cold
    /// read asks every run. The number is drawn, or all families of all nodes would merge at the same moment.
    private ColumnFamilyOptions tiered(Properties withoutSetters) {
        int runs = ThreadLocalRandom.current().nextInt(LEAST_MERGED_RUNS, MOST_MERGED_RUNS + 1);
        // Without `max_read_amp`, more runs than the trigger would force uneven merges.
        withoutSetters.put(
                "compaction_options_universal",
                "{min_merge_width=" + runs + ";max_read_amp=36;max_size_amplification_percent=400}");
        return family(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(withoutSetters), LARGE_BUFFER_BYTES)
                .setCompactionStyle(CompactionStyle.UNIVERSAL)
                // A level for each run. In level 0 a run is one file however large, and its filter is pinned.
                .setNumLevels(24)
                .setLevel0FileNumCompactionTrigger(runs)
                .setTargetFileSizeBase(256 * MIB)
                .setTableFormatConfig(blocks().setFilterPolicy(own(new BloomFilter(10)))
                        .setPartitionFilters(true)
                        .setMetadataBlockSize(8 << 10));
    }

    private ColumnFamilyOptions family(ColumnFamilyOptions options, long bufferBytes) {
        return own(options)
                .setCompressionType(CompressionType.NO_COMPRESSION)
                .setWriteBufferSize(bufferBytes)
                .setMaxWriteBufferNumber(BUFFERS)
                // Reads slow down with the deleted ranges in a buffer, and a quiet node would never fill it.
                .setMemtableMaxRangeDeletions(2000)
                .setLevel0SlowdownWritesTrigger(48)
                .setLevel0StopWritesTrigger(64);
    }

    private BlockBasedTableConfig blocks() {
        return new BlockBasedTableConfig()
                .setBlockCache(cache)
                .setBlockSize(8192)
                .setIndexType(IndexType.kTwoLevelIndexSearch)
                .setCacheIndexAndFilterBlocks(true)
                .setPinTopLevelIndexAndFilter(true)
                .setPinL0FilterAndIndexBlocksInCache(true);
    }

    <T extends AbstractNativeReference> T own(T object) {
        owned.push(object);
        return object;
    }

    @Override
    public void close() {
        owned.forEach(AbstractNativeReference::close);
    }
}
