package dev.understudy.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.Env;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.Priority;
import org.rocksdb.RateLimiter;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteOptions;

/** RocksDB's options, and the native objects behind them. */
final class Tuning implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 48 << 20;
  private static final long CACHE_BYTES = 64 << 20;

  /**
   * A scan that misses the cache waits for each block in turn, and the index shrinks as they grow.
   */
  private static final long BLOCK_BYTES = 16 << 10;

  /** The part of the cache in which rows cannot displace indexes and filters. */
  private static final double INDEX_SHARE = 0.75;

  /** RocksDB runs the second only when one falls behind. */
  private static final int COMPACTIONS = 2;

  private static final int TABLES_TO_COMPACT = 8;

  /** A throttled thread rests after each piece, which takes it a millisecond or two. */
  private static final int PIECE_BYTES = 256 << 10;

  private static final long REFILL_MICROS = 4000;

  /** RocksDB slows the writes themselves at 64 GB, but space and reads suffer long before. */
  private static final long MOST_OWED_BYTES = 4L << 30;

  private static int openStores;

  final RateLimiter limiter = new RateLimiter(Throttle.MOST_BYTES_A_SECOND, REFILL_MICROS);

  private final LRUCache cache = new LRUCache(CACHE_BYTES, 2, false, INDEX_SHARE);
  private final BloomFilter filter = new BloomFilter(10);

  final Options options =
      new Options()
          .setCreateIfMissing(true)
          .setTableFormatConfig(tables())
          .setWriteBufferSize(MEMTABLE_BYTES)
          .setMaxWriteBufferNumber(3)
          // One writer, whose batches are sorted: each insert then starts where the last ended.
          .setAllowConcurrentMemtableWrite(false)
          .setMemtablePrefixBloomSizeRatio(0.02)
          .setMemtableWholeKeyFiltering(true)
          .setCompressionType(CompressionType.NO_COMPRESSION)
          .setLevel0FileNumCompactionTrigger(TABLES_TO_COMPACT)
          .setLevel0SlowdownWritesTrigger(32)
          .setLevel0StopWritesTrigger(64)
          .setMaxBytesForLevelBase(512 << 20)
          .setMaxBackgroundJobs(1 + COMPACTIONS)
          .setMaxFileOpeningThreads(2)
          .setMaxOpenFiles(2048)
          .setSkipStatsUpdateOnDbOpen(true)
          // Without this, a sync of the log can wait behind a whole file's unwritten pages.
          .setBytesPerSync(1 << 20)
          .setRateLimiter(limiter)
          .setWritableFileMaxBufferSize(PIECE_BYTES)
          // Or the call that ends the last scan of a flushed memtable or merged table frees it.
          .setAvoidUnnecessaryBlockingIO(true)
          .setAvoidFlushDuringShutdown(true)
          .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
          .setKeepLogFileNum(2)
          .setMaxLogFileSize(4 << 20)
          .setMaxManifestFileSize(16 << 20)
          .setStatsDumpPeriodSec(0)
          .setStatsPersistPeriodSec(0);

  /** The node's log is the only write-ahead log. */
  final WriteOptions write = new WriteOptions().setDisableWAL(true);

  /** Sees only what has been flushed. */
  final ReadOptions readDurable = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);

  final FlushOptions startFlush =
      new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true);

  Tuning() {
    countStores(1);
  }

  /** Whether flushes or compactions have more waiting than their usual round. */
  static boolean isBehind(RocksDB db) {
    try {
      return db.getLongProperty("rocksdb.num-immutable-mem-table") > 1
          || Integer.parseInt(db.getProperty("rocksdb.num-files-at-level0"))
              > TABLES_TO_COMPACT * 3 / 2
          || db.getLongProperty("rocksdb.estimate-pending-compaction-bytes") > MOST_OWED_BYTES;
    } catch (RocksDBException e) {
      throw Failures.of(e);
    }
  }

  /**
   * A process's stores share RocksDB's threads, of which it would start enough for one. They keep
   * their priority: at a low one a busy machine would starve them, until RocksDB stopped all
   * writes.
   */
  private static synchronized void countStores(int change) {
    openStores += change;
    int stores = Math.max(1, openStores);
    Env.getDefault()
        .setBackgroundThreads(stores, Priority.HIGH)
        .setBackgroundThreads(COMPACTIONS * stores, Priority.LOW); if (String.valueOf(System.getenv("KNOBS")).contains("nice")) { org.rocksdb.Env.getDefault().lowerThreadPoolCPUPriority(Priority.LOW); }
  }

  /** Indexes and filters are cut into blocks and cached, so memory does not grow with the data. */
  private BlockBasedTableConfig tables() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setBlockSize(BLOCK_BYTES)
        .setFilterPolicy(filter)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setPartitionFilters(true)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinTopLevelIndexAndFilter(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  @Override
  public void close() {
    startFlush.close();
    readDurable.close();
    write.close();
    options.close();
    limiter.close();
    filter.close();
    cache.close();
    countStores(-1);
  }
}
