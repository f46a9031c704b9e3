package dev.understudy.simulation;

import dev.understudy.api.Codec;
import dev.understudy.api.HeapState;
import dev.understudy.api.Key;
import dev.understudy.api.KeyState;
import dev.understudy.api.Outbox;
import dev.understudy.api.Read;
import dev.understudy.api.Store;
import dev.understudy.api.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A service with an outbox, in each of the three ways to keep state. */
interface Post {
  /** It throws or crashes afterwards, if the text says so. */
  @Write
  int send(@Key String from, List<String> to, String text);

  /**
   * Keeps a text's first word. Then it fails for "bad" and "poison" unless it has taken "cure", and
   * answers a text that starts with "ping".
   */
  @Write
  void take(@Key String to, String from, String text);

  @Read
  List<String> taken(@Key String key);

  abstract class Base implements Post {
    private final Outbox<Post> outbox;

    Base(Outbox<Post> outbox) {
      this.outbox = outbox;
    }

    abstract void keep(String key, List<String> words);

    @Override
    public int send(String from, List<String> to, String text) {
      to.forEach(key -> outbox.send(post -> post.take(key, from, text)));
      if (text.equals("throw")) {
        throw new IllegalStateException("thrown");
      } else if (text.equals("crash")) {
        throw new AssertionError("crashed");
      }
      return to.size();
    }

    @Override
    public void take(String to, String from, String text) {
      List<String> words = new ArrayList<>(taken(to));
      words.add(text.split(" ", 2)[0]);
      keep(to, words);
      if (text.equals("bad") && !words.contains("cure")) {
        throw new IllegalArgumentException("no good");
      } else if (text.equals("poison") && !words.contains("cure")) {
        throw new AssertionError("poisoned");
      } else if (text.startsWith("ping")) {
        outbox.send(post -> post.take(from, to, text.replace("ping", "pong")));
      }
    }
  }

  final class InAStore extends Base {
    private final Store store;
    private final Codec<List<String>> codec;

    InAStore(Store store, Codec<List<String>> codec, Outbox<Post> outbox) {
      super(outbox);
      this.store = store;
      this.codec = codec;
    }

    @Override
    void keep(String key, List<String> words) {
      store.own("words").put(new byte[0], codec.encode(words));
    }

    @Override
    public List<String> taken(String key) {
      byte[] row = store.own("words").get(new byte[0]);
      return row == null ? List.of() : codec.decode(row);
    }
  }

  abstract class InFields extends Base {
    private final Map<String, List<String>> byKey = new HashMap<>();

    InFields(Outbox<Post> outbox) {
      super(outbox);
    }

    @Override
    void keep(String key, List<String> words) {
      byKey.put(key, words);
    }

    @Override
    public List<String> taken(String key) {
      return byKey.getOrDefault(key, List.of());
    }

    public Map<String, List<String>> save() {
      return byKey;
    }

    public void load(Map<String, List<String>> state) {
      byKey.putAll(state);
    }
  }

  final class ByKey extends InFields implements KeyState<Map<String, List<String>>> {
    ByKey(Outbox<Post> outbox) {
      super(outbox);
    }
  }

  final class OnTheHeap extends InFields implements HeapState<Map<String, List<String>>> {
    OnTheHeap(Outbox<Post> outbox) {
      super(outbox);
    }
  }
}
