package dev.understudy.state.calls;

import dev.understudy.protocol.Effect;
import dev.understudy.service.rows.KeyedStore;
import dev.understudy.service.rows.SystemRows;
import dev.understudy.service.schema.Schema;
import dev.understudy.state.machine.AskLandmarks;
import dev.understudy.state.machine.AskStation;
import dev.understudy.state.machine.CheckStates;
import dev.understudy.state.machine.CountRecovery;
import dev.understudy.state.machine.Deliver;
import dev.understudy.state.machine.EraseKey;
import dev.understudy.state.machine.ExpireEvents;
import dev.understudy.state.machine.Fire;
import dev.understudy.state.machine.ListBacklogs;
import dev.understudy.state.machine.ListDue;
import dev.understudy.state.machine.ListDueMessages;
import dev.understudy.state.machine.ListFailed;
import dev.understudy.state.machine.ListGroups;
import dev.understudy.state.machine.ListImports;
import dev.understudy.state.machine.ListJobFailures;
import dev.understudy.state.machine.ListLineJobs;
import dev.understudy.state.machine.ListParcels;
import dev.understudy.state.machine.ListPutOff;
import dev.understudy.state.machine.ManageGroup;
import dev.understudy.state.machine.MarkJob;
import dev.understudy.state.machine.MirrorStep;
import dev.understudy.state.machine.NoteImports;
import dev.understudy.state.machine.PartitionMachine;
import dev.understudy.state.machine.PutOff;
import dev.understudy.state.machine.ReadJob;
import dev.understudy.state.machine.ReadKey;
import dev.understudy.state.machine.ReadLines;
import dev.understudy.state.machine.ReadOwed;
import dev.understudy.state.machine.ReadStaged;
import dev.understudy.state.machine.ResolveFailed;
import dev.understudy.state.machine.RestoreStep;
import dev.understudy.state.machine.ResumeTimers;
import dev.understudy.state.machine.RunLine;
import dev.understudy.state.machine.SavePosition;
import dev.understudy.state.machine.Settle;
import dev.understudy.state.machine.SystemCommand;
import dev.understudy.state.machine.Transition;
import dev.understudy.state.machine.TryLoad;
import dev.understudy.state.machine.Unbundle;
import dev.understudy.state.machine.Visit;
import dev.understudy.state.machine.VisitIfThere;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link SystemCommand} on the primary's worker. One that has a call of the service goes
 * the way of any write, and in a heap service shares a save with others.
 */
interface SystemHandler {
  /** Its outcome, or null if that takes a run of its call. */
  @Nullable Effect screen(Runner by, PartitionMachine machine, Request request);

  /** Whether that always gives the outcome, and may start again if it finds a row on the disk. */
  default boolean onlyUsesRows() {
    return false;
  }

  /** Whether a call that cannot run now is kept, here or by its sender, and so can wait. */
  default boolean keepsItsCall() {
    return false;
  }

  default boolean runsWhileClosed() {
    return false;
  }

  /** The room that taking its call frees on this partition's disks, in another's rows. */
  default int freedBytes() {
    return 0;
  }

  /** As {@link SystemCommand#claim}. */
  default boolean claim(KeyedStore store, Instance instance) {
    return true;
  }

  /**
   * Its outcome if its call has been dropped, and the claim with it.
   *
   * @param dropped has an empty result if the call is not to blame, and so may succeed later
   */
  default Effect afterDrop(Runner by, PartitionMachine machine, Request request, Effect dropped) {
    return dropped;
  }

  /** An upgrade is no request, and has an {@link UpgradeJob}. */
  static SystemHandler of(SystemCommand command) {
    if (command instanceof RestoreStep step) {
      return new RestoreHandler(step);
    } else if (command instanceof ListDue list) {
      return new ListDueHandler(list, null);
    } else if (command instanceof ListDueMessages list) {
      return new ListDueHandler(list.limits(), list.held());
    } else if (command instanceof ExpireEvents expire) {
      return ifThereIsRoom(
          (by, machine, request) ->
              SystemRowChange.of(
                  by,
                  machine,
                  rows ->
                      expire.runOn(
                          rows,
                          request.entry().wallMillis(),
                          EventQueryHandler.keysOf(by),
                          request.mayGrow())));
    } else if (command instanceof ManageGroup manage) {
      return (RowsHandler)
          (by, machine, request) ->
              SystemRowChange.of(by, machine, rows -> manage.runOn(rows, request.draft()));
    } else if (command instanceof ListGroups list) {
      return onRows(list::runOn);
    } else if (command instanceof ReadOwed read) {
      return (RowsHandler)
          (by, machine, request) ->
              Reading.of(by, machine, rows -> read.runOn(rows, EventQueryHandler.keysOf(by)));
    } else if (command instanceof SavePosition save) {
      return onRows(save::runOn);
    } else if (command instanceof CountRecovery count) {
      return onRows(count::runOn);
    } else if (command instanceof Fire fire) {
      return new FireHandler(fire);
    } else if (command instanceof Deliver deliver) {
      return new DeliverHandler(deliver);
    } else if (command instanceof Settle settle) {
      return onRowsAt(settle::runOn);
    } else if (command instanceof Unbundle unbundle) {
      return onRowsAt(unbundle::runOn);
    } else if (command instanceof ListBacklogs list) {
      return onRows(list::runOn);
    } else if (command instanceof ListParcels list) {
      return onRows(list::runOn);
    } else if (command instanceof ListFailed list) {
      return onRows(list::runOn);
    } else if (command instanceof ListPutOff list) {
      return (RowsHandler)
          (by, machine, request) ->
              Reading.of(
                  by,
                  machine,
                  rows -> list.runOn(rows, by.readMillis + 2 * FireHandler.RETRY_MILLIS));
    } else if (command instanceof ResumeTimers resume) {
      return onRows(resume::runOn);
    } else if (command instanceof ResolveFailed resolve) {
      return onRows(resolve::runOn);
    } else if (command instanceof MirrorStep step) {
      return new MirrorHandler(step);
    } else if (command instanceof Transition transition) {
      return new TransitionHandler(transition);
    } else if (command instanceof AskStation ask) {
      return (by, machine, request) ->
          by.awaitsEnlistment(machine) ? Runner.NO_ROOM : ask.runOn(machine);
    } else if (command instanceof AskLandmarks ask) {
      return (by, machine, request) -> ask.runOn(machine);
    } else if (command instanceof ReadStaged read) {
      return (by, machine, request) -> read.runOn(machine);
    } else if (command instanceof Visit visit) {
      return new JobCallHandler(visit, visit::pass);
    } else if (command instanceof RunLine line) {
      return new JobCallHandler(line, (rows, failure) -> line.pass(rows, true));
    } else if (command instanceof ReadLines read) {
      return onRows(read::runOn);
    } else if (command instanceof ListLineJobs list) {
      return onRows(list::runOn);
    } else if (command instanceof VisitIfThere doubtful) {
      return new JobCallHandler(doubtful, doubtful.visit()::pass);
    } else if (command instanceof TryLoad) {
      return new TryLoadHandler();
    } else if (command instanceof CheckStates check) {
      return new CheckStatesHandler(check.states());
    } else if (command instanceof ReadKey read) {
      return (RowsHandler)
          (by, machine, request) ->
              Reading.of(by, machine, rows -> read.runOn(rows, by.instance(machine).schema()));
    } else if (command instanceof EraseKey erase) {
      return ifThereIsRoom(
          (by, machine, request) -> {
            Schema schema = by.instance(machine).schema();
            Effect effect =
                SystemRowChange.of(
                    by,
                    machine,
                    rows ->
                        erase.runOn(
                            rows, schema, request.entry(), by.shared.host.events().level()));
            // Its fields may hold what has gone.
            by.forgetInstance();
            return effect;
          });
    } else if (command instanceof ReadJob read) {
      return onRows(read::runOn);
    } else if (command instanceof ListJobFailures list) {
      return onRows(list::runOn);
    } else if (command instanceof NoteImports notes) {
      return onRows(notes::runOn);
    } else if (command instanceof ListImports list) {
      return onRows(list::runOn);
    } else if (command instanceof MarkJob mark) {
      return onRows(mark::runOn);
    } else if (command instanceof PutOff putOff) {
      return (by, machine, request) ->
          by.isClosedByRestore(machine)
              ? Runner.NO_ROOM
              : new FireHandler(putOff.fire()).afterDrop(by, machine, request, Runner.BLAMELESS);
    }
    throw new IllegalArgumentException(command + " is not run as a request");
  }

  /** For a write that is small and may change much, in all partitions at once. */
  private static RowsHandler ifThereIsRoom(RowsHandler write) {
    return (by, machine, request) -> {
      Effect refusal = by.screenForRoom(request);
      return refusal != null ? refusal : write.run(by, machine, request);
    };
  }

  /** For a write that needs its logged time. */
  private static RowsHandler onRowsAt(BiFunction<SystemRows, Long, byte[]> work) {
    return (by, machine, request) ->
        SystemRowChange.of(by, machine, rows -> work.apply(rows, request.entry().wallMillis()));
  }

  private static RowsHandler onRows(Function<SystemRows, byte[]> work) {
    return (by, machine, request) -> SystemRowChange.of(by, machine, work);
  }
}
