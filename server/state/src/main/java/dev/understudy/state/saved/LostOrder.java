package dev.understudy.state.saved;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.understudy.service.StateCheck;
import dev.understudy.service.StateMachine;
import dev.understudy.state.released.CollectionOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Tells a queue that {@code load} has reordered from a hash table that {@code save} has listed.
 * What they save looks alike, so this looks at the instance's fields.
 */
final class LostOrder {
  private LostOrder() {}

  /**
   * Names a field of that state which the instance holds in another order, or is null.
   *
   * @param source the instance that saved it, if that is still here
   */
  static @Nullable String in(StateMachine loaded, byte[] saved, @Nullable StateMachine source) {
    StateCheck check = loaded.check();
    byte[] again = Saving.save(loaded);
    List<StateCheck.Reordered> fields = check.reorderedFields(saved, again);
    try {
      if (fields.isEmpty()
          || (source != null
              && CollectionOrder.keepsOrders(
                  source.check().instance, check.instance, saved.length))) {
        return null;
      }
      // Sizes show it even if the items are saved as another type. But a table may be saved as a
      // list of any size, so beside one they count only if the source has shown a change of order.
      boolean sizesTell =
          source != null || !CollectionOrder.holdsTable(check.instance, saved.length);
      for (StateCheck.Reordered field : fields) {
        if (sizesTell
            && CollectionOrder.keepsInOwnOrder(check.instance, field.sizes(), saved.length)) {
          return field.name();
        }
      }
      return CollectionOrder.holdsNewOrder(
              check.instance,
              requireNonNull(check.decode(saved)),
              requireNonNull(check.decode(again)),
              saved.length)
          ? fields.stream().map(StateCheck.Reordered::name).collect(joining(" or "))
          : null;
    } catch (RuntimeException | LinkageError | StackOverflowError unseen) {
      return null;
    }
  }
}
