package dev.understudy.process.code;

import dev.understudy.service.ClassReloads;
import dev.understudy.state.work.Invocation;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides for a whole node when the service's classes are retired, and whose fault that is. */
public final class ClassGenerations implements ClassReloads, LeashedLoader.Watcher {
  private static final Logger LOG = LoggerFactory.getLogger("service");

  /** No method is to blame for what many calls have kept. */
  private static final Work HOARDING = new Work("the growth of static fields", null);

  private final RefusedMethods refused;

  /** Those of the present generation. */
  private final List<LeashedLoader> loaders = new ArrayList<>();

  private final Overflows overflows = new Overflows();
  private final AtomicBoolean keepsMisses = new AtomicBoolean();
  private volatile Hoard hoard = new Hoard();
  private volatile boolean hasChangeableFields;

  /** What was stopped in this generation while it had nothing that a call could change. */
  private @Nullable Work forgiven;

  private @Nullable Work lastCulprit;
  private volatile int generation;
  private volatile @Nullable String reasonToExit;

  /** The file keeps which methods have made this node exit. */
  public ClassGenerations(Path restartsFile) {
    refused = new RefusedMethods(restartsFile, RefusedMethods.steadyMillis());
  }

  /** Takes a loader before any call uses it. */
  synchronized void add(LeashedLoader loader) {
    loaders.add(loader);
    hoard.watch(loader);
    loader.tell(this);
  }

  @Override
  public int generation() {
    return generation;
  }

  @Override
  public boolean isRetired(int asked) {
    return asked != generation || reasonToExit != null;
  }

  @Override
  public void onBegun(int begunIn) {
    if (hasChangeableFields && hoard.isFillingTheHeap()) {
      onHoarding(begunIn);
    }
    overflows.onBegun(begunIn);
  }

  private synchronized void onHoarding(int weighedIn) {
    if (!isRetired(weighedIn)) {
      beginGeneration(HOARDING);
      LOG.warn("Static fields are filling the heap, so the service's classes are loaded anew");
    }
  }

  @Override
  public boolean tryNoteKeptMiss() {
    boolean isNews = !keepsMisses.getAndSet(true);
    if (isNews) {
      LOG.warn(
          "A static field has kept the error that has a call run again, so this node's calls now wait for the disk on their workers. Keep that cache in an instance's field");
    }
    return isNews;
  }

  @Override
  public boolean keepsMisses() {
    return keepsMisses.get();
  }

  @Override
  public boolean tryEnd(int begunIn) {
    overflows.onEnded();
    return (!hasChangeableFields || overflows.awaitSuspects(begunIn, () -> isRetired(begunIn)))
        && !isRetired(begunIn);
  }

  @Override
  public synchronized void onStopped(int stoppedIn, Work work) {
    if (isRetired(stoppedIn)) {
      return;
    }
    // The JVM never runs an initialiser again that has run out of heap or stack.
    if (hasChangeableFields || loaders.stream().anyMatch(LeashedLoader::hasUninitialisedClass)) {
      retire(work);
    } else {
      forgiven = work;
    }
  }

  /** A call that is being stopped may still load a class, and use its fields. */
  @Override
  public synchronized void onChangeableField() {
    hasChangeableFields = true;
    if (forgiven != null) {
      retire(forgiven);
    }
  }

  private void retire(Work culprit) {
    long refusedMillis = refused.onReload(culprit);
    beginGeneration(culprit);
    LOG.warn(
        "{} was stopped midway, so the service's classes are loaded anew{}",
        culprit.method(),
        refusedMillis == 0
            ? ""
            : ". That keeps happening, so such calls are refused for "
                + refusedMillis / 1000
                + " s");
  }

  private void beginGeneration(Work culprit) {
    loaders.clear();
    hoard = new Hoard();
    forgiven = null;
    lastCulprit = culprit;
    generation = generation() + 1;
  }

  @Override
  public void onUnrepeatable(String className, Throwable failure) {
    Work culprit;
    synchronized (this) {
      if (reasonToExit != null || lastCulprit == null) {
        return;
      }
      culprit = lastCulprit;
      lastCulprit = null;
    }
    // Outside the lock, which a loop may need, and before the exit can begin.
    refused.onRestart(culprit);
    reasonToExit =
        "%s was stopped midway, and the service's classes cannot be loaded anew, since the static initialiser of %s threw %s when it ran again"
            .formatted(culprit.method(), className, Invocation.textOf(failure));
  }

  @Override
  public boolean refusesAny() {
    return refused.hasAny();
  }

  @Override
  public boolean refuses(Work work) {
    return refused.has(work);
  }

  @Override
  public @Nullable String reasonToExit() {
    return reasonToExit;
  }
}
