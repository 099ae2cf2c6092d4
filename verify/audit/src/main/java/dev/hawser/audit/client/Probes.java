package dev.hawser.audit.client;

import dev.hawser.AccessDeniedException;
import dev.hawser.Hawser;
import dev.hawser.HawserException;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.SharedCounter;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionOptions;
import dev.hawser.UnavailableException;
import dev.hawser.audit.record.Event;
import dev.hawser.audit.record.Event.Topic;
import dev.hawser.audit.record.Recorder;
import dev.hawser.launch.TrialSecurity;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Single requests at the edge of a documented limit or right, made while the cluster is healthy. */
public final class Probes {
    private static final int KB = 1024;
    private static final Duration HOUR = Duration.ofHours(1);
    private static final String COMMITTED = "committed";
    private static final String REJECTED = "rejected";
    private static final String DENIED = "denied";

    private final Endpoint endpoint;
    private final Recorder recorder;
    private final String scratch;

    public Probes(Endpoint endpoint, Recorder recorder) {
        this.endpoint = endpoint;
        this.recorder = recorder;
        this.scratch = endpoint.prefix() + "scratch";
    }

    public void limits() {
        try (Hawser hawser = endpoint.builder().deadline(Duration.ofSeconds(60)).connect()) {
            Share share = hawser.create(scratch);
            sizes(hawser, share.map("files", byte[].class));
            names(hawser, share);
        }
    }

    public void rights(TrialSecurity security, Path otherFolder) {
        String readOnly = endpoint.shareName(0);
        String crane = security.token("crane", HOUR, "read:" + readOnly, "write:" + scratch);
        badToken("no token", "");
        badToken(
                "another signer's token",
                TrialSecurity.create(otherFolder, List.of()).token("crane", HOUR, TrialSecurity.ADMIN));
        badToken("an expired token", security.token("crane", HOUR.negated(), TrialSecurity.ADMIN));
        try (Hawser hawser = connect(crane);
                Hawser other = connect(security.token("other", HOUR, "write:*"))) {
            writes(
                    hawser,
                    hawser.create(scratch).counter("own"),
                    hawser.open(readOnly).counter("foreign"));
            right("opening without a right", DENIED, () -> hawser.open(endpoint.shareName(1)));
            right("creating without a right", DENIED, () -> hawser.create(scratch + "2"));
            right("listing", List.of(readOnly, scratch).toString(), () -> hawser.list(""));
            right(
                    "deleting with the right to write",
                    DENIED,
                    () -> hawser.delete(scratch, hawser.locate(scratch).id()));
            right("an operator's command", DENIED, () -> hawser.admin("status", "{}"));
            right("resolving another's id", DENIED, () -> hawser.resolve(other.newTransactionId()));
        }
    }

    private void sizes(Hawser hawser, SharedMap<String, byte[]> map) {
        BiFunction<String, Integer, String> put =
                (key, bytes) -> commit(hawser, tx -> map.put(tx, key, new byte[bytes]));
        limit("a key of 1,000 bytes", COMMITTED, () -> put.apply("k".repeat(1000), 1));
        limit("a key of 1,025 bytes", REJECTED, () -> put.apply("k".repeat(KB + 1), 1));
        limit("an object of 1,000 KB", COMMITTED, () -> put.apply("fits", 1000 * KB));
        limit("an object over 1 MB", REJECTED, () -> put.apply("big", KB * KB + 1));
        limit(
                "a commit over 32 MB",
                REJECTED,
                () -> commit(hawser, tx -> {
                    for (int n = 0; n < 34; n++) {
                        map.put(tx, "part" + n, new byte[1000 * KB]);
                    }
                }));
        IntFunction<String> readThenPut = reads -> commit(hawser, tx -> {
            IntStream.range(0, reads).forEach(n -> map.get(tx, "absent" + n));
            map.put(tx, "fits", new byte[1]);
        });
        limit("a commit of 249,000 reads", COMMITTED, () -> readThenPut.apply(249_000));
        limit("a commit of 250,001 reads", REJECTED, () -> readThenPut.apply(250_001));
        limit("what was rejected left nothing", "2", () -> latest(hawser, map::size));
    }

    private void names(Hawser hawser, Share share) {
        for (String name : List.of("x".repeat(201), "a*b", "a\nb", "a ")) {
            limit("a bad share name", REJECTED, () -> hawser.create(endpoint.prefix() + name));
        }
        limit("a share that nobody made", REJECTED, () -> hawser.open(scratch + "-none"));
        limit("a collection name of 101 characters", REJECTED, () -> share.counter("c".repeat(101)));
        limit(
                "a turn of over 10 s",
                "refused",
                () -> hawser.tryTransact(
                                        TransactionOptions.DEFAULT.longRunning(
                                                Duration.ofSeconds(11),
                                                tx -> share.counter("long").add(tx, 1)),
                                        tx -> "ran")
                                instanceof Outcome.Refused
                        ? "refused"
                        : "not refused");
        limit("a label of 65 characters", REJECTED, () -> TransactionOptions.labelled("l".repeat(65)));
    }

    private void badToken(String request, String token) {
        right(request, DENIED, () -> {
            connect(token).close();
            return "connected";
        });
    }

    private void writes(Hawser hawser, SharedCounter own, SharedCounter foreign) {
        right("a granted write", COMMITTED, () -> commit(hawser, tx -> own.add(tx, foreign.get(tx) + 1)));
        right(
                "a write with the right to read",
                DENIED,
                () -> commit(hawser, tx -> {
                    own.add(tx, 1);
                    foreign.add(tx, 1);
                }));
        right("the granted half of a denied commit", "1", () -> latest(hawser, own::get));
    }

    private static Object latest(Hawser hawser, Function<Transaction, Object> read) {
        return hawser.tryTransact(TransactionOptions.DEFAULT, read) instanceof Outcome.Committed<Object> committed
                ? committed.value()
                : "failed";
    }

    private Hawser connect(String token) {
        return endpoint.builder()
                .connectTimeout(Duration.ofSeconds(60))
                .token(() -> token)
                .connect();
    }

    private static String commit(Hawser hawser, Consumer<Transaction> body) {
        Outcome<String> outcome = hawser.tryTransact(TransactionOptions.DEFAULT, tx -> {
            body.accept(tx);
            return COMMITTED;
        });
        if (outcome instanceof Outcome.Refused<String> refused) {
            return switch (refused.reason()) {
                case DENIED -> DENIED;
                case TOO_LARGE, INVALID -> REJECTED;
                default -> refused.toString();
            };
        }
        return outcome instanceof Outcome.Committed ? COMMITTED : outcome.toString();
    }

    private void limit(String request, String expected, Supplier<?> call) {
        recorder.add(new Event.Probed(Topic.LIMITS, request, expected, answer(call)));
    }

    private void right(String request, String expected, Supplier<?> call) {
        recorder.add(new Event.Probed(Topic.RIGHTS, request, expected, answer(call)));
    }

    private static String answer(Supplier<?> call) {
        try {
            return call.get().toString();
        } catch (AccessDeniedException e) {
            return DENIED;
        } catch (UnavailableException e) {
            return e.toString();
        } catch (HawserException | IllegalArgumentException e) {
            return REJECTED;
        }
    }
}
