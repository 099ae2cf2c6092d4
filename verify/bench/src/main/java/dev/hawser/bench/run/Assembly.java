package dev.hawser.bench.run;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Share;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.bench.measure.Json;
import dev.hawser.bench.plan.Plan;
import dev.hawser.bench.plan.Timetable;
import dev.hawser.bench.plan.Waits;
import dev.hawser.bench.run.Meeting.Stage;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * What the {@link Chair} of a crowd and its {@link Member}s tell each other.
 *
 * <p>It is kept on a small cluster of its own. On the one that is measured, a thousand more sessions would push the
 * processes off their gateways, and the faults would strike the run's own proceedings. Unlike a {@link Meeting}, it does not
 * need everybody: members sign, and the chair decides when it has waited long enough.
 */
final class Assembly {
    /** The longest that anybody waits for anybody else. */
    static final Duration LIMIT = Duration.ofMinutes(15);

    private static final int PIECE_BYTES = 64 * 1024;
    private static final String ROLL_CLOSED = "roll closed";
    private static final String AGENDA = "agenda";
    private static final String END = "end";

    /**
     * What the chair has decided before the members open their shares.
     *
     * @param floor the responders beside the hot share's replicas, the leader's first, or none
     * @param patienceSeconds how long the chair waits for members that are silent
     */
    record Agenda(Plan plan, long seed, boolean shortcuts, List<String> floor, int patienceSeconds) {}

    private final Hawser hawser;
    private final String name;
    private final Share share;
    private final SharedMap<String, Integer> roll;
    private final SharedMap<String, String> decisions;
    private final SharedMap<Integer, String> failures;

    Assembly(Hawser hawser, String run) {
        this.hawser = hawser;
        this.name = "bench/crowds/" + run;
        this.share = hawser.create(name);
        this.roll = share.map("roll", Integer.class);
        this.decisions = share.map("decisions", String.class);
        this.failures = share.map("failures", Integer.class, String.class);
    }

    /** Puts a machine on the roll, unless that is closed. */
    void answerRollCall(String machine, int cores) {
        write(tx -> {
            if (!decisions.containsKey(tx, ROLL_CLOSED)) {
                roll.put(tx, machine, cores);
            }
        });
    }

    /** Returns the cores of each machine that has come. */
    Map<String, Integer> roll() {
        return read(roll::entries);
    }

    boolean isRollClosed() {
        return decision(ROLL_CLOSED, Boolean.class).isPresent();
    }

    void closeRoll() {
        decide(ROLL_CLOSED, true);
    }

    void announce(Agenda agenda) {
        decide(AGENDA, agenda);
    }

    Agenda awaitAgenda() {
        return await(AGENDA, Agenda.class)
                .orElseThrow(() -> new RunFailedException("The chair has not opened the run."));
    }

    void sign(Stage stage, int part) {
        write(tx -> signaturesOf(stage).put(tx, part, true));
    }

    List<Integer> signed(Stage stage) {
        return read(signaturesOf(stage)::keys);
    }

    /** Lets the members go on from a stage, and names the parts that have not reached it. */
    void pass(Stage stage, List<Integer> absent) {
        decide(stage.toString(), absent);
    }

    /** Returns the parts that the chair has not waited for, or nothing if no word has come from it. */
    Optional<List<Integer>> awaitPassed(Stage stage) {
        return await(stage.toString(), Integer[].class).map(List::of);
    }

    /** Tells the chair not to wait for this part. */
    void abandon(int part, String reason) {
        write(tx -> failures.put(tx, part, reason));
    }

    Map<Integer, String> failures() {
        return read(failures::entries);
    }

    /** Has the load end this many seconds after the measured time. */
    void endAfter(int seconds) {
        decide(END, seconds);
    }

    Optional<Integer> end() {
        return decision(END, Integer.class);
    }

    /** Returns for how long this process may have missed the chair's decisions. */
    Duration silence() {
        return hawser.snapshot().age();
    }

    /** Each result has a share of its own, so that it is sent to nobody but the chair. */
    void handIn(int part, byte[] result) {
        try (Share own = hawser.create(resultName(part))) {
            write(tx -> {
                for (int from = 0; from < result.length; from += PIECE_BYTES) {
                    piecesIn(own)
                            .put(
                                    tx,
                                    from,
                                    Arrays.copyOfRange(result, from, Math.min(result.length, from + PIECE_BYTES)));
                }
            });
        }
    }

    List<byte[]> collect(List<Integer> parts) {
        List<Share> shares = hawser.open(parts.stream().map(this::resultName).toList());
        List<byte[]> results = shares.stream()
                .map(one -> {
                    var bytes = new ByteArrayOutputStream();
                    read(piecesIn(one)::values).forEach(bytes::writeBytes);
                    return bytes.toByteArray();
                })
                .toList();
        shares.forEach(Share::close);
        return results;
    }

    private String resultName(int part) {
        return name + "/results/" + part;
    }

    private static SharedMap<Integer, byte[]> piecesIn(Share result) {
        return result.map("pieces", Integer.class, byte[].class);
    }

    private SharedMap<Integer, Boolean> signaturesOf(Stage stage) {
        return share.map(stage.toString(), Integer.class, Boolean.class);
    }

    private void decide(String matter, Object decision) {
        write(tx -> decisions.put(tx, matter, Json.write(decision)));
    }

    private <T> Optional<T> decision(String matter, Class<T> type) {
        return read(view -> Optional.ofNullable(decisions.get(view, matter))).map(json -> Json.read(json, type));
    }

    private <T> Optional<T> await(String matter, Class<T> type) {
        Waits.until(() -> decision(matter, type).isPresent(), LIMIT);
        return decision(matter, type);
    }

    private <T> T read(Function<Snapshot, T> reader) {
        return reader.apply(hawser.snapshot());
    }

    /** Every write here can be made twice without harm, so one whose outcome is unknown is simply repeated. */
    private void write(Consumer<Transaction> body) {
        long limitNanos = System.nanoTime() + LIMIT.toNanos();
        while (true) {
            Outcome<?> outcome = hawser.runAsync(body).join();
            if (outcome instanceof Outcome.Committed<?> commit && commit.inView()) {
                return;
            }
            boolean denied = outcome instanceof Outcome.Refused<?> refused && refused.reason() == RefusalReason.DENIED;
            if (denied || System.nanoTime() > limitNanos) {
                throw new RunFailedException("Cannot write to " + name + ": " + outcome);
            }
            Waits.until(System.nanoTime() + Timetable.SECOND_NANOS);
        }
    }
}
