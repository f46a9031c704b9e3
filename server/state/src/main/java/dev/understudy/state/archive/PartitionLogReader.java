package dev.understudy.state.archive;

import dev.understudy.env.Address;
import dev.understudy.state.archive.LogTail.Break;
import dev.understudy.state.archive.LogTail.Cursor;
import dev.understudy.state.machine.Position;
import org.jspecify.annotations.Nullable;

/** Follows a partition's own log. Every cursor begins so, until it hears of a stream. */
final class PartitionLogReader extends ArchiveLogReader {
  private final Cursor cursor;

  PartitionLogReader(LogTail tail, Cursor cursor) {
    super(tail);
    this.cursor = cursor;
    cursor.pursuit = this;
  }

  @Override
  Cursor lead() {
    return cursor;
  }

  @Override
  Position at() {
    return cursor.at;
  }

  @Override
  void drop(Cursor only) {
    stop();
  }

  @Override
  void put(Address member, boolean isPrimary, Question question) {
    if (isPrimary) {
      tail.links.follow(
          member,
          tag -> new LogMessage.Follow(tag, cursor.partition, cursor.at, cursor.reader),
          tail.pollPauseNanos,
          question);
    } else {
      tail.links.ask(
          member,
          tag -> new LogMessage.Ask(tag, cursor.partition, cursor.at, false),
          LogLinks.PATIENCE_NANOS,
          question::onAnswer);
    }
  }

  @Override
  @Nullable LogMessage screen(LogMessage answer, boolean fromPrimary) {
    if (answer instanceof LogMessage.InStream in && fromPrimary) {
      stop();
      tail.streams.enrol(in.stream(), cursor, this);
      tellOf(in.successor());
      return null;
    }
    return answer;
  }

  @Override
  void take(LogMessage.Found found, boolean fromPrimary) {
    for (int i = 0; i < found.runs().size() && !cursor.isStopped; i++) {
      cursor.give(found.runs().get(i), schemaOf(found.runs().get(i), found));
    }
    tellOf(found.successor());
  }

  private void tellOf(String successor) {
    if (!successor.isEmpty() && !cursor.isStopped) {
      cursor.listener.onSucceeded(cursor.partition, successor);
    }
  }

  @Override
  void onCaughtUp(PollTime time) {
    cursor.listener.onCaughtUp(cursor.partition, time);
  }

  @Override
  void onBroken(Break cause) {
    cursor.breakOff(cause);
  }
}
