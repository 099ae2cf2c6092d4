package dev.hawser.client.transaction;

import dev.hawser.client.connection.Moment;
import dev.hawser.client.connection.Probes;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.view.View;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a guard on a number that a leader has denied is really false. A leader compares bytes, and another program may
 * just have stored the same number in another form, such as 5.00 for 5. So the guard is judged again on a view that is as fresh as the
 * denial.
 */
final class GuardCheck {
    /** A guard on a number whose key was not read, and the means to judge it as this program reads a copy. */
    record NumberGuard(ShareKey target, Predicate<ShareCopy> holdsIn) {}

    /** The key that the denial named, if any. */
    final @Nullable ShareKey target;

    private final Calls calls;
    private final Moment deniedAt;
    private final List<NumberGuard> suspects;

    GuardCheck(Calls calls, Submission denied, @Nullable ShareKey target) {
        this.calls = calls;
        this.target = target;
        deniedAt = Moment.now(calls.loop);
        suspects = denied.numberGuards.stream()
                .filter(guard -> target == null || guard.target().equals(target))
                .toList();
    }

    boolean isNeeded() {
        return !suspects.isEmpty();
    }

    boolean canJudgeBy(View view) {
        return view.isFreshAt(deniedAt);
    }

    /** Asks for a fresher view, unless one is on its way. A probe for each denial would crowd out those that frames have yet to name. */
    void hurry(View view) {
        Probes probes = calls.connection.probes();
        Moment lastProbe = probes.sentAt(probes.latest());
        if (lastProbe != null && view.isFreshAt(lastProbe)) {
            calls.connection.probeEarly();
        }
    }

    boolean holdsIn(View view) {
        try {
            return suspects.stream().allMatch(guard -> {
                ShareCopy copy = view.find(guard.target().share.name());
                return copy != null && guard.holdsIn().test(copy);
            });
        } catch (RuntimeException | Error fromTheApplication) {
            // A record's own code must not stop the loop. The next run meets the same failure, and passes it on.
            return true;
        }
    }
}
