package dev.understudy.client.groups;

import dev.understudy.service.consumers.ConsumerMessage.Loss;
import java.util.ArrayList;
import java.util.List;

/** What a consumer is told at once of its group's losses, in any number of partitions. */
public record Losses(String group, List<Loss> partitions) {
  private static final int MOST_NAMED = 20;

  public long expired() {
    return partitions.stream().mapToLong(Loss::expired).sum();
  }

  public boolean tookBack() {
    return partitions.stream().anyMatch(Loss::tookBack);
  }

  @Override
  public String toString() {
    List<String> parts = new ArrayList<>();
    if (tookBack()) {
      parts.add("a recovery or a forced promotion may have taken back events, read or unread");
    }
    if (expired() > 0) {
      parts.add(expired() + " events have expired before it read them");
    }
    return "the consumer group %s goes on, but %s (partitions %s%s)"
        .formatted(
            group,
            String.join(", and ", parts),
            partitions.stream().map(Loss::partition).sorted().limit(MOST_NAMED).toList(),
            partitions.size() > MOST_NAMED ? " and more" : "");
  }
}
