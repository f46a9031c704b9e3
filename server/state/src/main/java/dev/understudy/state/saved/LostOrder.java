package dev.understudy.state.saved;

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
    List<StateCheck.Reordered> fields = check.reorderedFields(saved, Saving.save(loaded));
    try {
      for (StateCheck.Reordered field : fields) {
        if (CollectionOrder.keepsInOwnOrder(check.instance, field.sizes(), saved.length)
            && (source == null
                || !CollectionOrder.keepsOrders(
                    source.check().instance, check.instance, saved.length))) {
          return field.name();
        }
      }
      return null;
    } catch (RuntimeException | LinkageError | StackOverflowError unseen) {
      return null;
    }
  }
}
