package dev.understudy.cli;

import java.util.Comparator;
import java.util.Set;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.ClassOrdererContext;

/** Starts the classes that take a minute first, so that none of them runs on alone at the end. */
public final class LongestFirst implements ClassOrderer {
  private static final Set<Class<?>> LONG =
      Set.of(
          BackupHistoryTest.class,
          ClusterTest.class,
          HarmfulCallTest.class,
          HeapServiceTest.class,
          KeyedRowsTest.class,
          LineageTest.class,
          LongArchiveTest.class,
          MessagesTest.class,
          ReleasedBackupTest.class,
          ReleasedClusterTest.class,
          ResumeTest.class,
          StandbyTest.class);

  @Override
  public void orderClasses(ClassOrdererContext context) {
    context
        .getClassDescriptors()
        .sort(Comparator.comparing(each -> !LONG.contains(each.getTestClass())));
  }
}
