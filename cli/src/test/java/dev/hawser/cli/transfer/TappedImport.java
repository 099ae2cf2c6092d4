package dev.hawser.cli.transfer;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.RefusalReason;
import dev.hawser.Transaction;
import dev.hawser.TransactionId;
import dev.hawser.TransactionOptions;
import dev.hawser.cli.backup.ScratchFile;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.HawserClient;
import dev.hawser.kernel.commit.Attempt;
import dev.hawser.testkit.TestCluster;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.IntFunction;

/** Runs one import on a connection of its own, and lets a test step in around each of its transactions. */
final class TappedImport {
    static final int SMALL_COMMIT = 1 << 20;

    enum Fate {
        ARRIVES,
        IS_LOST,
        LOSES_ITS_ANSWER,
        IS_TOO_LARGE
    }

    private final TestCluster cluster;
    private final Path folder;
    private final IntFunction<Fate> before;
    private final Runnable beforeCommit;
    private final List<CompletableFuture<?>> sent = new ArrayList<>();
    private int transactions;

    /** The function is given each transaction's number before that begins. The action runs when its body has first run. */
    TappedImport(TestCluster cluster, Path folder, IntFunction<Fate> before, Runnable beforeCommit) {
        this.cluster = cluster;
        this.folder = folder;
        this.before = before;
        this.beforeCommit = beforeCommit;
    }

    /** Returns how many it has begun. */
    int transactions() {
        return transactions;
    }

    static Staging stage(List<String> lines, Path folder, ScratchFile scratch) throws IOException {
        Path path = Files.writeString(
                folder.resolve("lines"), String.join("\n", lines).replace('\'', '"'));
        var file = new TextFile(path, "lines", null);
        return new Staging(file, new JsonLines(file), scratch.newSpool()).run();
    }

    List<String> load(List<String> lines, Conflicts conflicts, boolean again, boolean inSteps) throws IOException {
        return load(lines, conflicts, again, inSteps, inSteps ? SMALL_COMMIT : Attempt.MAX_BYTES);
    }

    List<String> load(List<String> lines, Conflicts conflicts, boolean again, boolean inSteps, int commitLimit)
            throws IOException {
        try (var client = (HawserClient) cluster.connect();
                var scratch = new ScratchFile(folder)) {
            var tapped = (Hawser) Proxy.newProxyInstance(
                    Hawser.class.getClassLoader(),
                    new Class<?>[] {Hawser.class},
                    (proxy, method, arguments) ->
                            transact(client, (TransactionOptions) arguments[0], (Function<?, ?>) arguments[1]));
            Staging staged = stage(lines, folder, scratch);
            try {
                return new Importer(client, staged, again)
                        .load(
                                staged.spool(),
                                new BulkWriter(tapped, "import"),
                                conflicts,
                                Math.min(commitLimit, client.commitLimit()),
                                inSteps);
            } finally {
                sent.forEach(outcome -> outcome.handle((done, failure) -> true).join());
            }
        }
    }

    @SuppressWarnings("unchecked")
    private CompletableFuture<?> transact(Hawser client, TransactionOptions options, Function<?, ?> body) {
        Fate fate = before.apply(transactions++);
        if (fate == Fate.IS_TOO_LARGE) {
            return CompletableFuture.completedFuture(
                    new Outcome.Refused<>(new TransactionId(0, 1, 1), RefusalReason.OVERLOADED, "too large"));
        } else if (fate != Fate.IS_LOST) {
            var hasRun = new AtomicBoolean();
            sent.add(client.transactAsync(options, tx -> {
                Object result = ((Function<Transaction, ?>) body).apply(tx);
                if (!hasRun.getAndSet(true)) {
                    CompletableFuture.runAsync(beforeCommit).join();
                }
                return result;
            }));
        }
        return fate == Fate.ARRIVES
                ? sent.get(sent.size() - 1)
                : CompletableFuture.failedFuture(new IllegalStateException("killed"));
    }
}
