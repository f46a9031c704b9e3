package dev.understudy.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.understudy.workload.report.Measurements;
import dev.understudy.workload.report.Report;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeTest {
  @TempDir private Path scratch;

  private static String report(String part) {
    return Report.of(new Measurements(), 1, Map.of(), true)
        .with("acked_writes", 5)
        .with(MergeCommand.PART, part)
        .toJson();
  }

  private Path saved(String text) throws IOException {
    return Files.writeString(Files.createTempFile(scratch, "report", ".json"), text);
  }

  @Test
  void aReportMayFollowOtherOutputOrBeIndented() throws Exception {
    Path afterProgress = saved("Reading back\n" + report("1/2") + "\n\n");
    Path indented = saved(new ObjectMapper().readTree(report("2/2")).toPrettyString());
    Run merge = Run.start(scratch, "merge", afterProgress, indented, "--json");
    assertEquals(10, merge.json().get("acked_writes").asInt());
    assertEquals("", Files.readString(merge.err()));
  }

  @Test
  void aPartThatIsRepeatedOrOfAnotherLoadIsRefused() throws Exception {
    Path first = saved(report("1/2"));
    Run.start(scratch, "merge", first, saved(report("1/2"))).refuses(2, "already in " + first);
    Run.start(scratch, "merge", first, saved(report("2/3"))).refuses(2, "a load of 2 parts");
  }

  @Test
  void aMissingPartIsPointedOut() throws Exception {
    Run merge = Run.start(scratch, "merge", saved(report("1/3")), saved(report("3/3")));
    merge.exits(0);
    assertEquals("Warning: these are only 2 of 3 parts\n", Files.readString(merge.err()));
  }
}
