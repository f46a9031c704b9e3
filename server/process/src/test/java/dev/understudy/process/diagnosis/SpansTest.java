package dev.understudy.process.diagnosis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.opentelemetry.sdk.common.CompletableResultCode;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SpansTest {
  @Test
  void anAnswerThatStallsBehindItsHeaderLosesItsConnection() throws IOException {
    try (ServerSocket collector = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        SpanExporter exporter =
            Spans.exporterTo("http://127.0.0.1:" + collector.getLocalPort() + "/v1/traces")
                .setTimeout(Duration.ofSeconds(3))
                .build()) {
      CompletableResultCode export = exporter.export(List.of());
      try (Socket connection = collector.accept()) {
        connection.setSoTimeout(30_000);
        assertTrue(connection.getInputStream().read() > 0);
        connection
            .getOutputStream()
            .write("HTTP/1.1 200 OK\r\nContent-Length: 9\r\n\r\n".getBytes(US_ASCII));
        connection.getInputStream().transferTo(OutputStream.nullOutputStream());
        assertTrue(export.join(30, TimeUnit.SECONDS).isDone());
        assertFalse(export.isSuccess());
      }
    }
  }
}
