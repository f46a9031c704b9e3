import dev.understudy.simulation.Subject;
import dev.understudy.simulation.explore.Explorer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Explores up to the first failing seed and shrinks it: {@code Search FIRST LAST FILE}. Prints the
 * seed, the seed that replays the file, the faults before and after shrinking, and the rule broken.
 */
final class Search {
  public static void main(String[] args) throws IOException {
    Explorer explorer = new Explorer(Subject.inbox(), null).stopAfter(1).shrink(1);
    Explorer.Findings found = explorer.explore(Long.parseLong(args[0]), Long.parseLong(args[1]));
    if (!found.failures().isEmpty()) {
      Explorer.Failure first = found.failures().get(0);
      String violation = first.violation().replaceAll("\\p{Cntrl}", " ");
      Files.writeString(Path.of(args[2]), "# " + violation + "\n\n" + first.scenario().toToml());
      System.out.printf(
          "%d %d %d %d %s%n",
          first.seed(),
          first.replaySeed(),
          explorer.scenario(first.seed()).faults().size(),
          first.scenario().faults().size(),
          first.rule());
    }
  }
}
