package dev.hawser.bench.workload;

import dev.hawser.SharedCounter;
import dev.hawser.SharedList;
import dev.hawser.Transaction;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Every process edits one crane schedule through operations that need not conflict. Each goes round the five kinds of
 * edit, so it has a job on the schedule three fifths of the time. Jobs that nobody owns bring the length up to 256.
 */
public record Schedule(String run, int processes) implements Workload {
    private static final int JOBS = 256;
    private static final int MIN_UNOWNED_JOBS = 16;
    private static final int JOB_BYTES = 128;
    private static final long MAX_LIFTS = 1L << 60;

    private enum Edit {
        APPEND,
        UPDATE,
        MOVE,
        REMOVE,
        COUNT
    }

    @Override
    public String prefix() {
        return "bench/schedule-" + run + "/";
    }

    @Override
    public List<String> shares() {
        return List.of(prefix() + "crane");
    }

    @Override
    public void load(Transaction tx, int share, Holdings holdings) {
        for (int owner = processes; owner < processes + unownedJobs(); owner++) {
            holdings.jobs().remove(tx, jobOf(owner));
            holdings.jobs().append(tx, jobOf(owner), Note.ofSize(JOB_BYTES));
        }
    }

    @Override
    public List<Integer> sharesOf(int process) {
        return List.of(0);
    }

    @Override
    public OptionalInt hotShare() {
        return OptionalInt.of(0);
    }

    @Override
    public int heapMibPerShare() {
        return 8;
    }

    @Override
    public void instruct(SimulatedProcess process) {
        process.sendInTurn(new Editor(process, processes + unownedJobs()));
    }

    private int unownedJobs() {
        return Math.max(MIN_UNOWNED_JOBS, JOBS - processes * 3 / 5);
    }

    private static String jobOf(int owner) {
        return "job-" + owner;
    }

    private static final class Editor implements Script {
        private static final List<Edit> ROUND = List.of(Edit.values());

        private final int owners;
        private final String own;
        private final SharedList<Note> jobs;
        private final SharedCounter lifts;
        private Edit edit = Edit.APPEND;
        private long ownTally;
        private long amountInFlight;

        Editor(SimulatedProcess process, int owners) {
            this.owners = owners;
            this.own = jobOf(process.number());
            this.jobs = process.holdings(0).jobs();
            this.lifts = process.holdings(0).lifts().bounded(0, MAX_LIFTS);
        }

        @Override
        public Job next(RandomGenerator random) {
            long amount = Job.randomAmount(random);
            return switch (edit) {
                case APPEND ->
                    job(amount, tx -> {
                        jobs.remove(tx, own);
                        jobs.append(tx, own, Note.ofSize(JOB_BYTES).rewritten(amount));
                    });
                case UPDATE ->
                    job(amount, tx -> {
                        Note current = Objects.requireNonNull(jobs.get(tx, own), "a confirmed job is gone");
                        jobs.replace(tx, own, current.rewritten(amount));
                    });
                case MOVE -> job(0, tx -> jobs.moveBefore(tx, own, anotherJob(tx, random)));
                case REMOVE -> job(-ownTally, tx -> jobs.remove(tx, own));
                case COUNT -> job(amount, tx -> lifts.add(tx, amount));
            };
        }

        @Override
        public void onApplied() {
            if (edit != Edit.COUNT) {
                ownTally += amountInFlight;
            }
            edit = ROUND.get((edit.ordinal() + 1) % ROUND.size());
        }

        private Job job(long amount, Consumer<Transaction> body) {
            amountInFlight = amount;
            return new Job(edit.name().toLowerCase(Locale.ROOT), 0, amount, body);
        }

        private String anotherJob(Transaction tx, RandomGenerator random) {
            while (true) {
                String id = jobOf(random.nextInt(owners));
                if (!id.equals(own) && jobs.get(tx.unchecked(), id) != null) {
                    return id;
                }
            }
        }
    }
}
