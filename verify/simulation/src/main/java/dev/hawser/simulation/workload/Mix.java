package dev.hawser.simulation.workload;

import dev.hawser.checker.history.ListId;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.simulation.model.Operation;
import dev.hawser.simulation.model.Subject;
import dev.hawser.simulation.world.Dice;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * What the applications of one run favour. Runs differ widely, as a bug that one kind of transaction shows is often
 * hidden by the conflicts of another.
 *
 * @param kinds which of each share's subjects are used, by position
 * @param listShare the chance that a transaction is about lists, and not about subjects alone
 * @param width the most shares that a transaction touches
 * @param burst the most transactions that a process starts at once
 * @param scramble whether every process also keeps rewriting one hot object
 */
public record Mix(
        List<String> shares,
        List<Integer> kinds,
        double listShare,
        int width,
        int burst,
        long thinkMicros,
        boolean scramble) {
    /** The map is the richest subject, so it comes up twice as often. Blobs are costly, and rare. */
    private static final List<Integer> COMMON_KINDS = List.of(0, 0, 1, 2, 3, 4);

    private static final int BLOB_KIND = 5;
    private static final long RUSH_PERIOD_MICROS = Micros.ofMillis(700);
    private static final long RUSH_MICROS = Micros.ofMillis(25);

    public static Mix draw(Dice dice, List<String> shares, boolean scramble) {
        int burst = dice.oneOf(1, 2, 4, 8);
        List<Integer> kinds = dice.some(dice.between(1, 3), COMMON_KINDS);
        if (dice.chance(0.05)) {
            kinds.add(BLOB_KIND);
        }
        return new Mix(
                shares,
                kinds,
                dice.oneOf(10, 50, 50, 90) / 100.0,
                dice.oneOf(2, 2, 3, 5),
                burst,
                burst * dice.scaled(50_000, 200_000),
                scramble);
    }

    public List<Subject<?>> subjectsIn(Collection<String> some) {
        List<Subject<?>> subjects = new ArrayList<>();
        for (String share : some) {
            List<Subject<?>> all = Subject.in(share);
            kinds.stream().distinct().forEach(kind -> subjects.add(all.get(kind)));
        }
        return subjects;
    }

    /** Now and then all processes rush at once, so that transactions race without every run being long. */
    long drawPauseMicros(Dice dice, long trueMicros) {
        long phaseMicros = trueMicros % RUSH_PERIOD_MICROS;
        return phaseMicros < RUSH_MICROS
                ? dice.between(1, 3_000 * burst)
                : Math.min(dice.between(1, 2 * (int) thinkMicros), RUSH_PERIOD_MICROS - phaseMicros);
    }

    /** Draws a transaction that reads one of the plan's lists, or does something else to one of its subjects. */
    Plan drawSequel(Dice dice, Audit audit, Plan plan, List<String> open) {
        List<ListId> lists = plan.appends().stream()
                .filter(list -> open.contains(list.share()))
                .toList();
        List<Operation<?>> operations = new ArrayList<>();
        for (Operation<?> earlier : dice.some(1, plan.operations())) {
            if (open.contains(earlier.subject().share())) {
                operations.add(earlier.subject().draw(dice, audit.uniqueValue()));
            }
        }
        return new Plan(dice.some(1, lists), List.of(), operations);
    }

    Plan drawPlan(Dice dice, Audit audit, List<String> open) {
        List<String> touched = dice.some(dice.between(1, width), open);
        List<ListId> reads = new ArrayList<>();
        List<ListId> appends = new ArrayList<>();
        boolean aboutLists = dice.chance(listShare);
        if (aboutLists) {
            double appending = dice.oneOf(0, 50, 50, 100) / 100.0;
            for (ListId list :
                    dice.some(touched.size() + dice.between(0, 1), audit.lists().inUse(touched))) {
                (dice.chance(appending) ? appends : reads).add(list);
            }
        }
        List<Operation<?>> operations = new ArrayList<>();
        if (!aboutLists || dice.chance(0.2)) {
            for (Subject<?> subject : dice.some(touched.size(), subjectsIn(touched))) {
                do {
                    operations.add(subject.draw(dice, audit.uniqueValue()));
                } while (dice.chance(0.2));
            }
        }
        return new Plan(reads, appends, operations);
    }
}
