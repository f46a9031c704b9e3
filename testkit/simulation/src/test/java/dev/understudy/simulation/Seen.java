package dev.understudy.simulation;

import dev.understudy.emulator.Machine;
import dev.understudy.env.Environment.Level;
import dev.understudy.protocol.Activity;
import dev.understudy.protocol.operations.Event;
import dev.understudy.protocol.wire.TracedMessage;
import dev.understudy.simulation.trace.Step;
import dev.understudy.simulation.trace.TracedEvent;
import java.util.List;
import java.util.function.Predicate;

/** Picks events by their types, so that no change of wording can leave a story matching nothing. */
interface Seen extends Predicate<TracedEvent> {
  static Seen event(Class<?> type) {
    return event(type, any -> true);
  }

  static <E> Seen event(Class<E> type, Predicate<E> test) {
    return seen -> type.isInstance(seen.event()) && test.test(type.cast(seen.event()));
  }

  static Seen sent(Class<?> type) {
    return sent(type, any -> true);
  }

  static <M> Seen sent(Class<M> type, Predicate<M> test) {
    return event(
        TracedMessage.Sent.class,
        sent -> type.isInstance(sent.message()) && test.test(type.cast(sent.message())));
  }

  static Seen received(Class<?> type) {
    return received(type, any -> true);
  }

  static <M> Seen received(Class<M> type, Predicate<M> test) {
    return event(
        TracedMessage.Received.class,
        got -> type.isInstance(got.message()) && test.test(type.cast(got.message())));
  }

  static Seen became(Activity role) {
    return event(Step.Became.class, step -> step.role() == role);
  }

  static Seen applied(long index) {
    return event(Step.Applied.class, step -> step.index() == index);
  }

  /** A write with that text in its arguments is applied. */
  static Seen applied(String body) {
    return event(Step.Applied.class, step -> step.call().contains(body));
  }

  static Seen copyReceived() {
    return event(Step.CopyReceived.class);
  }

  /** The managers commit a decision of one of these kinds. */
  static Seen decided(Event.Kind... kinds) {
    return event(Event.class, event -> List.of(kinds).contains(event.kind()));
  }

  static Seen decidedOn(int node, Event.Kind... kinds) {
    return decided(kinds).also(event(Event.class, event -> event.subject() == node));
  }

  static Seen logged(Level level) {
    return event(Step.Logged.class, step -> step.level() == level);
  }

  /** For what an operator must be told. To assert silence, use {@link #logged(Level)}. */
  static Seen logged(Level level, String words) {
    return event(
        Step.Logged.class, step -> step.level() == level && step.message().contains(words));
  }

  default Seen on(Machine... machines) {
    return also(seen -> List.of(machines).contains(seen.machine()));
  }

  default Seen notOn(Machine machine) {
    return also(seen -> !seen.machine().equals(machine));
  }

  default Seen in(int partition) {
    return also(seen -> seen.partition() == partition);
  }

  default Seen also(Seen other) {
    return seen -> test(seen) && other.test(seen);
  }

  default Seen orElse(Seen other) {
    return seen -> test(seen) || other.test(seen);
  }
}
