package dev.understudy.node.session;

import dev.understudy.env.Environment;
import dev.understudy.protocol.report.Charter;
import dev.understudy.protocol.wire.Codec;
import dev.understudy.protocol.wire.Records;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This node's copy of the charter, and the epochs that it is promised to. The leader sends the
 * charter again to each new boot, and an epoch that has been founded is stored with the log.
 */
final class CharterFile {
  private static final int FORMAT = 3;
  private static final Codec<Contents> CODEC = Records.codec(Contents.class);

  private final SealedFile file;
  private Contents contents = new Contents(null, List.of());

  record Contents(@Nullable Charter charter, List<Long> promised) {}

  CharterFile(Environment env) {
    file = new SealedFile(env, "charter", FORMAT);
  }

  void read(Runnable then) {
    file.read(
        (in, format) ->
            contents =
                switch (format) {
                  case 1 -> ReleasedFormats.firstCharter(in);
                  case 2 -> ReleasedFormats.secondCharter(in);
                  default -> CODEC.decode(in);
                },
        then);
  }

  @Nullable Charter charter() {
    return contents.charter;
  }

  List<Long> promised() {
    return contents.promised;
  }

  boolean isStored() {
    return file.isStored();
  }

  /** Calls back once it is durable, if it is a change. */
  void store(Charter next, Runnable onChanged) {
    if (change(new Contents(next, contents.promised))) {
      file.write(onChanged);
    }
  }

  /** Calls back once that is durable. */
  void setPromised(List<Long> epochs, Runnable then) {
    change(new Contents(contents.charter, epochs));
    file.write(then);
  }

  private boolean change(Contents next) {
    contents = next;
    // Removals come only once no node can go back to a release without them.
    return (next.charter == null || next.charter.removals().isEmpty())
        ? file.set(2, out -> ReleasedFormats.writeSecondCharter(next, out))
        : file.set(out -> CODEC.encode(next, out));
  }
}
