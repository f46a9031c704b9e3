package dev.understudy.runtime.net;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Bounds the unsent answers of all of a loop's clients together. A limit for each connection is not
 * enough, since many clients can stop reading at once, as when their rack goes silent.
 */
public final class SendBudget {
  public static final long MAX_BYTES = Math.min(256L << 20, Runtime.getRuntime().maxMemory() / 8);

  private static final int MAX_UNCOUNTED_CLIENTS = 16_384;

  private final Set<Client> behind = new LinkedHashSet<>();

  /** Never below the true total, as bytes that have left are taken off only by a recount. */
  private long estimatedBytes;

  /** A client's connection. */
  public interface Client {
    /** Bytes that wait to be sent, or 0 once closed. */
    long backlogBytes();

    /** Closes at once, dropping them. */
    void reject(String reason);
  }

  /** Counts a frame that the socket did not take at once. */
  public void onQueued(Client client, int bytes) {
    behind.add(client);
    estimatedBytes += bytes;
    if (estimatedBytes > MAX_BYTES || behind.size() > MAX_UNCOUNTED_CLIENTS) {
      shed();
    }
  }

  /** Closes those furthest behind. They lose only answers, and ask again with the same ids. */
  private void shed() {
    behind.removeIf(client -> client.backlogBytes() == 0);
    List<Client> worstFirst = new ArrayList<>(behind);
    worstFirst.sort(Comparator.comparingLong(Client::backlogBytes).reversed());
    estimatedBytes = worstFirst.stream().mapToLong(Client::backlogBytes).sum();
    for (Client client : worstFirst) {
      if (estimatedBytes <= MAX_BYTES / 4 * 3) {
        return;
      }
      estimatedBytes -= client.backlogBytes();
      behind.remove(client);
      client.reject("clients' unread answers take too much memory");
    }
  }
}
