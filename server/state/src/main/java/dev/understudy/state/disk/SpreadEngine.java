package dev.understudy.state.disk;

import dev.understudy.env.Completion;
import dev.understudy.env.OnWorker;
import dev.understudy.state.DiskStore;
import dev.understudy.state.copy.Snapshots;
import dev.understudy.state.engine.Engine;
import dev.understudy.state.engine.Host;
import dev.understudy.state.engine.LiveState;
import dev.understudy.state.machine.Position;
import dev.understudy.state.work.Ailment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a loop's partitions over several disk stores, each with its own worker and caches, so
 * that the workers share no lock. A partition's store follows from its number and the number of
 * stores, which must therefore never change for a directory.
 */
public final class SpreadEngine implements Engine {
  /** 2^32 over the golden ratio. It spreads evenly the strides in which partitions are placed. */
  private static final int SCATTER = 0x9E3779B9;

  private final Host host;
  private final List<DiskEngine> engines = new ArrayList<>();

  public SpreadEngine(Host host, List<? extends DiskStore> stores) {
    this.host = host;
    for (DiskStore store : stores) {
      OnWorker env = new OnWorker(host.env(), engines.size());
      engines.add(
          new DiskEngine(
              new Host(env, host.service(), host.settings(), host.observer(), host.events()),
              store));
    }
  }

  /** Which of so many stores has a partition. This is part of the format of a directory. */
  public static int storeOf(int partition, int stores) {
    return (int) ((Integer.toUnsignedLong(partition * SCATTER) * stores) >>> 32);
  }

  /** The others wait for the first, whose worker may have been given a library to load. */
  @Override
  public void open(Consumer<TreeMap<Integer, Position>> then) {
    TreeMap<Integer, Position> all = new TreeMap<>();
    Completion opened = afterEach(unused -> then.accept(all));
    open(
        0,
        all,
        () -> {
          for (int store = 1; store < engines.size(); store++) {
            open(store, all, () -> opened.onComplete(null));
          }
          opened.onComplete(null);
        });
  }

  private void open(int store, TreeMap<Integer, Position> all, Runnable then) {
    engines
        .get(store)
        .open(
            found -> {
              if (found.keySet().stream().anyMatch(p -> storeOf(p, engines.size()) != store)) {
                host.env()
                    .halt("Disk store " + store + " has partitions of another. Were they renamed?");
                return;
              }
              all.putAll(found);
              then.run();
            });
  }

  @Override
  public LiveState attach(int partition, Position position) {
    return engineOf(partition).attach(partition, position);
  }

  @Override
  public Snapshots.Import startImport(int partition, Position position, Consumer<LiveState> built) {
    return engineOf(partition).startImport(partition, position, built);
  }

  @Override
  public void erase(int partition) {
    engineOf(partition).erase(partition);
  }

  @Override
  public void syncErasures(Completion done) {
    Completion synced = afterEach(done);
    engines.forEach(engine -> engine.syncErasures(synced));
  }

  @Override
  public long storedBytes(int partition) {
    return engineOf(partition).storedBytes(partition);
  }

  @Override
  public void giveBackSpace() {
    engines.forEach(DiskEngine::giveBackSpace);
  }

  @Override
  public long queueNanos() {
    return engines.stream().mapToLong(DiskEngine::queueNanos).max().orElse(0);
  }

  @Override
  public boolean isSaturated() {
    for (DiskEngine engine : engines) {
      if (engine.isSaturated()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isFailing() {
    return engines.stream().anyMatch(DiskEngine::isFailing);
  }

  @Override
  public long stalledNanos() {
    long longest = 0;
    for (DiskEngine engine : engines) {
      longest = Math.max(longest, engine.stalledNanos());
    }
    return longest;
  }

  @Override
  public @Nullable Ailment ailment() {
    Ailment worst = null;
    for (DiskEngine engine : engines) {
      Ailment ailment = engine.ailment();
      if (ailment != null && (worst == null || ailment.fatal())) {
        worst = ailment;
      }
    }
    return worst;
  }

  private DiskEngine engineOf(int partition) {
    return engines.get(storeOf(partition, engines.size()));
  }

  /** What every store is to complete once. The last to do so passes on any failure. */
  private Completion afterEach(Completion done) {
    return new Completion() {
      private int left = engines.size();
      private @Nullable IOException first;

      @Override
      public void onComplete(@Nullable IOException failure) {
        first = first == null ? failure : first;
        if (--left == 0) {
          done.onComplete(first);
        }
      }
    };
  }
}
