package dev.understudy.service.saved;

import dev.understudy.api.Migrates;
import dev.understudy.service.Service;
import dev.understudy.service.encoding.Scalars;
import dev.understudy.service.schema.Shape;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Judges what a service has loaded and saved. */
public final class StateCheck {
  /** An optional value that is absent. */
  static final byte[] ABSENT = {0};

  public static final StateCheck NOTHING_SAVED = new StateCheck(null, null);

  private final @Nullable StateCodec codec;
  private final @Nullable Migrates mark;
  private final StateLoss loss;

  /** Throws {@link IllegalArgumentException} if the mark names what the state does not have. */
  public StateCheck(@Nullable StateCodec codec, @Nullable Migrates mark) {
    this.codec = codec;
    this.mark = mark;
    List<String> named = mark == null ? List.of() : List.of(mark.value());
    loss = new StateLoss(Set.copyOf(named));
    for (String field : named) {
      if (codec == null || !StateLoss.hasField(codec.shape(), field)) {
        throw new IllegalArgumentException(
            "@Migrates names %s, which is no field of the saved state"
                .formatted(Scalars.quote(field)));
      }
    }
  }

  /** Whether any stored state may become any other. */
  public boolean waivesAll() {
    return mark != null && mark.wholeState();
  }

  /** Why that may not take the place of a stored state, or null if it may. */
  public @Nullable String objectionToChange(byte[] stored, byte[] result) {
    String differing = waivesAll() ? null : differingField(stored, result);
    if (differing == null || codec == null) {
      return null;
    }
    String lost = loss.pathIn(codec.shape(), stored, result);
    if (lost == null && mark != null) {
      return null;
    }
    String waiver =
        lost == null
            ? ""
            : lost.equals(StateDifference.HERE) ? "(wholeState = true)" : "(\"" + lost + "\")";
    return "load and save lose stored values of %s, or change them or their order. If that is meant, mark the class @Migrates%s"
        .formatted(lost == null ? differing : StateDifference.nameOf(lost), waiver);
  }

  /** Whether a later version has given it a field, so that this one can load but not save it. */
  public boolean hasLaterFields(byte[] stored) {
    return codec != null && codec.hasLaterFields(stored);
  }

  /** Whether that lacks or changes a stored value, beyond what is waived. */
  public boolean loses(byte[] stored, byte[] result) {
    return codec != null && !waivesAll() && loss.pathIn(codec.shape(), stored, result) != null;
  }

  /**
   * Whether a key that saves this loses its row, and goes on with a new instance. Any other state
   * keeps its row, since a later version's new instances may start otherwise.
   */
  public static boolean isNothing(
      Service code, String service, byte[] saved, Supplier<byte[]> savedByNew) {
    if (!Arrays.equals(saved, ABSENT)) {
      return false;
    }
    Shape shape = code.description().keyState(service);
    return shape != null
        && shape.kind() == Shape.Kind.OPTIONAL
        && Arrays.equals(savedByNew.get(), ABSENT);
  }

  /** The first field in which a state differs from what became of it, or null. */
  public @Nullable String differingField(byte[] given, byte[] result) {
    return codec == null ? null : StateDifference.fieldOf(codec.shape(), given, result);
  }
}
