package dev.understudy.remote;

/** What a consumer does with the events of its group. It may block. */
@FunctionalInterface
public interface EventHandler<E> {
  /**
   * Returning acknowledges the event. Throwing has it tried again, before any later event of its
   * key, and set aside if it keeps failing. An event that was handled may come again.
   */
  void handle(Delivery<E> event) throws Exception;

  /**
   * The group has missed events, or may have handled some that were then taken back. One consumer
   * hears of it, and again if this throws. By default it is logged as an error.
   */
  default void onLoss(EventLoss loss) throws Exception {
    System.getLogger(EventHandler.class.getName()).log(System.Logger.Level.ERROR, loss.toString());
  }
}
