package dev.understudy.rocks;

import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.FlushOptions;
import org.rocksdb.IndexType;
import org.rocksdb.InfoLogLevel;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.WriteOptions;

/** RocksDB's options, and the native objects behind them. */
final class Tuning implements AutoCloseable {
  private static final long MEMTABLE_BYTES = 48 << 20;
  private static final long CACHE_BYTES = 64 << 20;

  private final LRUCache cache = new LRUCache(CACHE_BYTES, 2);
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
          .setLevel0FileNumCompactionTrigger(8)
          .setLevel0SlowdownWritesTrigger(32)
          .setLevel0StopWritesTrigger(64)
          .setMaxBytesForLevelBase(512 << 20)
          .setMaxBackgroundJobs(2)
          .setMaxFileOpeningThreads(2)
          .setMaxOpenFiles(2048)
          .setSkipStatsUpdateOnDbOpen(true)
          // Without this, a sync of the log can wait behind a whole file's unwritten pages.
          .setBytesPerSync(1 << 20)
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

  /** Indexes and filters are cut into blocks and cached, so memory does not grow with the data. */
  private BlockBasedTableConfig tables() {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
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
    filter.close();
    cache.close();
  }
}
