package dev.understudy.simulation.junit;

import dev.understudy.workload.load.Workload;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.TestTemplate;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Runs a test once for each seed, with a {@link Trial} of the service as its parameter.
 *
 * <pre>{@code
 * @UnderFaults(service = HeapWallet.class, seeds = 50)
 * void keepsEveryPromise(Trial trial) {
 *   trial.run();
 * }
 * }</pre>
 *
 * <p>The system property {@code understudy.seed} runs only that seed, and {@code
 * understudy.scenario} runs that file in place of the drawn scenario.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.METHOD)
@TestTemplate
@ExtendWith(SeedsExtension.class)
public @interface UnderFaults {
  /** The class that implements the service, or those of several in one deployment. */
  Class<?>[] service();

  /** The service's settings, each as {@code NAME=VALUE}. */
  String[] settings() default {};

  /** Your own requests and invariants. By default, arguments are drawn from the methods' types. */
  Class<? extends Workload> workload() default Workload.class;

  /**
   * The class path of the version that is deployed now, such as its jar. Each run starts with the
   * class of the service's name there, and has a rolling upgrade to {@link #service}.
   */
  String upgradeFrom() default "";

  /** How many seeds to run, each as one test. */
  int seeds() default 20;

  /** The seeds count up from this one. */
  long firstSeed() default 1;
}
