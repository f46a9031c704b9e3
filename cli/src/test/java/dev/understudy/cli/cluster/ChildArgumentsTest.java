package dev.understudy.cli.cluster;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.understudy.cli.support.Failure;
import java.nio.charset.Charset;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChildArgumentsTest {
  @ParameterizedTest
  @ValueSource(strings = {"ISO-8859-1", "UTF-8", "GB18030"})
  void everyWordArrivesAsTypedInTheLocalesCharacterSet(String name) throws Exception {
    Charset charset = Charset.forName(name);
    List<String> words =
        List.of("greeting=grüß", "ü1", "", "a\\cb\\n\\0101\\", "ß\n\n", "-ü * $HOME `x` '\" %s");

    Process echo =
        ChildArguments.builder(
                Stream.concat(Stream.of("printf", "%s|"), words.stream()).toList(), charset)
            .start();

    assertEquals(
        String.join("|", words) + "|", new String(echo.getInputStream().readAllBytes(), charset));
  }

  /** Such text can come from a file, and would otherwise arrive as question marks. */
  @Test
  void textThatTheLocaleLacksIsRefused() {
    Failure refusal =
        assertThrows(Failure.class, () -> ChildArguments.builder(List.of("日本"), ISO_8859_1));

    assertTrue(String.valueOf(refusal.getMessage()).contains("LC_ALL"));
  }
}
