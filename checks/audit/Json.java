import dev.understudy.inbox.Message;
import java.util.List;
import java.util.stream.Collectors;

/** Writes the values of a record's line. */
final class Json {
  private Json() {}

  static String of(Object value) {
    if (value instanceof List<?> list) {
      return list.stream().map(Json::of).collect(Collectors.joining(",", "[", "]"));
    } else if (value instanceof Message message) {
      return of(List.of(message.id(), message.body(), message.read()));
    } else if (value instanceof String text) {
      StringBuilder quoted = new StringBuilder("\"");
      for (char c : text.toCharArray()) {
        if (c < ' ' || c > '~' || c == '"' || c == '\\') {
          quoted.append("\\u%04x".formatted((int) c));
        } else {
          quoted.append(c);
        }
      }
      return quoted.append('"').toString();
    }
    return String.valueOf(value);
  }
}
