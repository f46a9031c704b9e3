import java.math.BigDecimal;
import java.math.MathContext;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Prints a row for each case and set of options, with the range over three seeds. */
final class Main {
  private static final int SEEDS = 3;
  private static final long FIRST_SEED = Long.getLong("seed", 1);

  private Main() {}

  public static void main(String[] args) {
    List<String> names =
        args.length == 0 || args[0].equals("all")
            ? List.copyOf(Cases.ALL.keySet())
            : List.of(args[0].split(","));
    if (!Cases.ALL.keySet().containsAll(names)) {
      throw new IllegalArgumentException("the cases are " + Cases.ALL.keySet());
    }
    List<String> variants = args.length < 2 ? List.of("") : Stream.of(args).skip(1).toList();
    System.out.println(
        "| Case | Options | p99 | Longest | Two copies, % | Moves | Undone, % | Member changes"
            + " | Fewest led | Most led |");
    names.stream()
        .flatMap(name -> variants.stream().map(variant -> List.of(name, variant)))
        .toList()
        .parallelStream()
        .map(pair -> row(pair.get(0), pair.get(1)))
        .forEachOrdered(System.out::println);
  }

  private static String row(String name, String variant) {
    List<Fleet.Figures> runs =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToObj(seed -> run(Cases.ALL.get(name), new Options(variant), seed))
            .toList();
    return Stream.<ToDoubleFunction<Fleet.Figures>>of(
            Fleet.Figures::p99,
            Fleet.Figures::longest,
            Fleet.Figures::twoCopiesPercent,
            Fleet.Figures::moves,
            Fleet.Figures::undonePercent,
            Fleet.Figures::memberChanges,
            Fleet.Figures::fewestLed,
            Fleet.Figures::mostLed)
        .map(figure -> range(runs.stream().mapToDouble(figure).summaryStatistics()))
        .collect(Collectors.joining(" | ", "| " + name + " | " + variant + " | ", " |"));
  }

  private static Fleet.Figures run(Cases.Case chosen, Options options, long seed) {
    Fleet fleet = new Fleet(options, seed);
    fleet.share = options.number("share") > 0 ? options.number("share") : chosen.share();
    chosen.prepare().accept(fleet);
    return fleet.run(new Rule(fleet));
  }

  private static String range(DoubleSummaryStatistics values) {
    String least = rounded(values.getMin());
    String most = rounded(values.getMax());
    return least.equals(most) ? least : least + "-" + most;
  }

  private static String rounded(double value) {
    return value >= 10
        ? Long.toString(Math.round(value))
        : new BigDecimal(value).round(new MathContext(2)).stripTrailingZeros().toPlainString();
  }
}
