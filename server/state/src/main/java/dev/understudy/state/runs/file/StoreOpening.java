package dev.understudy.state.runs.file;

import static dev.understudy.env.Completion.orFail;

import dev.understudy.env.Completion;
import dev.understudy.env.Disk;
import dev.understudy.env.Disk.Lane;
import dev.understudy.env.DiskFile;
import dev.understudy.env.Environment;
import dev.understudy.env.TwoCopyFile;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the store's files and reads its manifest, which is all that a start needs of it. */
public final class StoreOpening {
  static final String SET_ASIDE = "damaged-";

  private final Environment env;
  private final Disk disk;
  private final Catalog catalog;
  private final Consumer<@Nullable StoreManifest> then;

  /** Without a manifest, the store is empty. */
  public StoreOpening(Environment env, Catalog catalog, Consumer<@Nullable StoreManifest> then) {
    this.env = env;
    this.catalog = catalog;
    this.then = then;
    disk = env.disk();
  }

  public void start() {
    disk.filesAtStart()
        .forEach(
            (name, length) -> {
              if (RunFile.numberOf(name) > 0) {
                catalog.found(RunFile.numberOf(name)).length = length;
              } else if (isStrayParity(name)) {
                disk.delete(name, Lane.MANIFEST, unused -> {});
              }
            });
    Long length = disk.filesAtStart().get(StoreManifest.NAME);
    if (length != null) {
      // A killed process may have left its name unsynced, and it must not count until that is.
      disk.syncDirectory(Lane.MANIFEST, orFail(() -> read(Math.toIntExact(length)), this::stop));
    } else if (catalog.files().isEmpty()) {
      env.atEndOfTurn(() -> then.accept(null));
    } else {
      setAside(catalog.files().stream().map(file -> file.name).toList(), "missing");
    }
  }

  /** A crash leaves such a file, and so does an earlier release that has merged its runs. */
  private boolean isStrayParity(String name) {
    long number = RunFile.numberOfParity(name);
    return number > 0 && !disk.filesAtStart().containsKey(new RunFile(number).name);
  }

  private void read(int length) {
    List<String> names = catalog.files().stream().map(file -> file.name).toList();
    TwoCopyFile.read(
        disk.open(StoreManifest.NAME, Lane.MANIFEST),
        length,
        (bytes, failure) -> {
          StoreManifest manifest = StoreManifest.decode(bytes, catalog::found);
          if (manifest != null) {
            findKeptFiles(SET_ASIDE + StoreManifest.NAME + "-", () -> then.accept(manifest));
          } else if (failure != null) {
            stop(failure);
          } else {
            Runnable others = () -> setAside(names, "damaged");
            disk.rename(
                StoreManifest.NAME,
                SET_ASIDE + StoreManifest.NAME,
                Lane.MANIFEST,
                orFail(others, this::stop));
          }
        });
  }

  /**
   * Reads the lists of {@link Catalog#setAside} after that name, whose files may not have gone yet.
   */
  private void findKeptFiles(String after, Runnable done) {
    var next = disk.filesAtStart().higherEntry(after);
    if (next == null || !next.getKey().startsWith(SET_ASIDE + StoreManifest.NAME)) {
      done.run();
      return;
    }
    Runnable goOn = () -> findKeptFiles(next.getKey(), done);
    DiskFile file = disk.open(next.getKey(), Lane.MANIFEST);
    file.read(
        0,
        Math.toIntExact(next.getValue()),
        bytes -> {
          StoreManifest kept = StoreManifest.decode(bytes, catalog::found);
          if (kept != null) {
            kept.states()
                .forEach(
                    state ->
                        state.runs().pieces().forEach(piece -> piece.run().file.isKept = true));
          }
          goOn.run();
        },
        unreadable -> goOn.run());
    file.close();
  }

  private void setAside(List<String> names, String how) {
    env.log(
        Environment.Level.ALARM,
        "The disk store is damaged, and starts empty: its list of files is %s. They are kept as %s*."
            .formatted(how, SET_ASIDE));
    catalog.disownFiles();
    Completion checked = orFail(() -> {}, this::stop);
    names.forEach(name -> disk.rename(name, SET_ASIDE + name, Lane.MANIFEST, checked));
    disk.syncDirectory(Lane.MANIFEST, orFail(() -> then.accept(null), this::stop));
  }

  private void stop(@Nullable IOException failure) {
    env.halt("The disk store cannot be opened: " + failure);
  }
}
