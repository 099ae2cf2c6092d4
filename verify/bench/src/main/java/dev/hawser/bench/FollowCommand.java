package dev.hawser.bench;

import dev.hawser.Hawser;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Strike;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.run.Dataset;
import dev.hawser.bench.run.Meeting;
import dev.hawser.bench.run.Placement;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Lets a script on a server's machine keep time with a run, though the machines' clocks do not agree. */
@Command(
        name = "follow",
        description = {
            "Print a line as the run with this --run reaches each stage: 'warming', 'measuring', 'measured', 'drained'"
                    + " and 'finished'.",
            "If it has a fault that strikes servers, 'strike IDS' and 'restore IDS' say when that is due, and to which."
                    + " A stutter repeats them.",
            "With restart-servers, 'restart ID' says when each is due. With add-stores, 'grow' says when the other stores are due."
        })
final class FollowCommand implements Callable<Integer> {
    @Mixin
    private final RemoteOptions remote = new RemoteOptions();

    @Option(names = "--store", description = "This machine has a store, so ask again who leads just before a strike.")
    private boolean hasStore;

    @Spec
    private @Nullable CommandSpec spec;

    @Override
    public Integer call() {
        var commandLine = Objects.requireNonNull(spec).commandLine();
        if (remote.addresses == null || remote.run == null) {
            throw new ParameterException(commandLine, "Give --connect and --run.");
        }
        try (Hawser hawser = Dataset.connect(remote.access())) {
            follow(hawser, new Meeting(hawser, remote.run), new PrintWriter(commandLine.getOut(), true));
        }
        return 0;
    }

    private void follow(Hawser hawser, Meeting meeting, PrintWriter out) {
        Plan plan = meeting.await(Meeting.Stage.READY);
        Plan.Fault fault = plan.fault();
        List<Integer> victims = fault != null && fault.strikesServers()
                ? Placement.of(hawser, plan.workload()).victimsOf(fault)
                : List.of();
        meeting.await(Meeting.Stage.STARTING);
        var timetable = Timetable.startingSoon(plan);
        out.println("warming");
        Waits.until(timetable.measureNanos());
        out.println("measuring");
        if (fault == Plan.Fault.RESTART_SERVERS) {
            for (int i = 0; i < victims.size(); i++) {
                Waits.until(Strike.of(fault, timetable).turnNanos(i, victims.size()));
                out.println("restart " + victims.get(i));
            }
        } else if (fault != null && !victims.isEmpty()) {
            Strike strike = Strike.of(fault, timetable);
            Waits.until(strike.askNanos());
            if (hasStore) {
                victims = Placement.of(hawser, plan.workload()).victimsOf(fault);
            }
            String ids = victims.stream().map(String::valueOf).collect(Collectors.joining(" "));
            Waits.until(strike.fromNanos());
            Runnable strikeNow = () -> out.println("strike " + ids);
            Runnable restoreNow = () -> out.println("restore " + ids);
            if (fault.stuttersServer()) {
                fault.stutter().cause(strike.untilNanos(), strikeNow, restoreNow);
            } else {
                strikeNow.run();
                Waits.until(strike.untilNanos());
                restoreNow.run();
            }
        }
        if (fault == Plan.Fault.ADD_STORES) {
            Waits.until(Strike.of(fault, timetable).fromNanos());
            out.println("grow");
        }
        Waits.until(timetable.endNanos());
        out.println("measured");
        meeting.await(Meeting.Stage.DRAINED);
        out.println("drained");
        meeting.await(Meeting.Stage.FINISHED);
        out.println("finished");
    }
}
