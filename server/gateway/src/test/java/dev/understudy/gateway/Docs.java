package dev.understudy.gateway;

import dev.understudy.api.Internal;
import dev.understudy.api.Key;
import dev.understudy.api.Read;
import dev.understudy.api.Write;
import java.util.Optional;

/** What the {@link StubCluster} pretends to host. */
public interface Docs {
  record Page(String title) {}

  @Write
  String put(@Key String doc, String text);

  @Write
  String note(@Key String doc, Optional<String> field, Optional<String> value);

  @Write
  String crop(@Key String doc, Optional<Integer> width, Optional<Integer> height);

  @Read
  Page get(@Key String doc);

  @Write
  Page open(@Key String doc);

  @Internal
  void index(@Key String doc);
}
