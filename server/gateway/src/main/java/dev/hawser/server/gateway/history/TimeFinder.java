package dev.hawser.server.gateway.history;

import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import dev.hawser.server.directory.Answer;
import dev.hawser.server.directory.Layout;
import dev.hawser.server.peers.ToHistory;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/** Turns a time of day into the highest time that any group had used by then. So that time has every commit that was stamped by then. */
final class TimeFinder {
    private TimeFinder() {}

    /** Takes the time that each group has just logged, or the highest of all for one that is retired. */
    static void find(
            Exchange exchange,
            Layout layout,
            ToGateway.FindTime find,
            IntToLongFunction present,
            Answer<ToProcess> answer) {
        Exchange.<GroupRead.Result>askEach(
                IntStream.rangeClosed(1, layout.highestGroup()).boxed().toList(),
                (group, result) -> GroupRead.time(
                        exchange,
                        group,
                        layout,
                        request -> new ToHistory.FindTime(
                                exchange.routes.lane(),
                                request,
                                group,
                                find.timeOfDayMicros(),
                                present.applyAsLong(group)),
                        result),
                answer.after(results -> {
                    long time = 0;
                    long wholeAfter = 0;
                    for (GroupRead.Result result : results) {
                        if (result.page() == null) {
                            wholeAfter = Math.max(wholeAfter, result.coverage().wholeAfter());
                        } else {
                            time = Math.max(time, result.page().page().through().time());
                        }
                    }
                    // A group that lacks the moment had not passed the start of its history then.
                    answer.accept(
                            time >= wholeAfter
                                    ? new ToProcess.TimeFound(find.request(), time)
                                    : new ToProcess.NotRetained(find.request(), wholeAfter));
                }));
    }
}
