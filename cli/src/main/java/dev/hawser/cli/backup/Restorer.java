package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.Outcome;
import dev.hawser.Share;
import dev.hawser.TransactionOptions;
import dev.hawser.client.raw.RawTransaction;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.runtime.Micros;
import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.Order;
import dev.hawser.server.directory.Provenance;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Fills a new cluster from a backup. It can be interrupted and run again, and then skips what is already there. */
public final class Restorer {
    private static final int SHARES_AT_ONCE = 256;
    private static final int BLOCKS_IN_FLIGHT = 32;
    private static final TransactionOptions OPTIONS =
            TransactionOptions.labelled("restore").untilDurable();

    /**
     * How far above the backup's time the new cluster's starts. Queues are ordered by commit time, so it cannot be
     * below. And no gateway takes an id born more than an hour ahead of it, so every id that the backup may hold the
     * commit of is born below the new cluster's time, and can be told from the new cluster's own.
     */
    private static final long HEAD_START_MICROS = Micros.of(Duration.ofHours(2));

    private final Hawser hawser;
    private final Deque<CompletableFuture<Outcome<Boolean>>> inFlight = new ArrayDeque<>();

    private Restorer(Hawser hawser) {
        this.hawser = hawser;
    }

    /** Checks the whole file, and only then restores it. The cluster serves nothing else until this has returned. */
    public static Manifest restore(Path path, Supplier<Hawser> connect) throws IOException {
        Manifest manifest = BackupFile.verify(path);
        String order = Json.write(Order.forBackup(manifest.id(), manifest.time() + HEAD_START_MICROS));
        try (Hawser hawser = connect.get();
                BackupFile file = BackupFile.open(path)) {
            hawser.admin("begin-restore", order);
            new Restorer(hawser).copy(manifest, file);
            hawser.admin("finish-restore", order);
        }
        return manifest;
    }

    private void copy(Manifest manifest, BackupFile file) throws IOException {
        List<String> hidden = IntStream.range(0, manifest.shares().size())
                .mapToObj(i -> Provenance.restoringName(
                        manifest.shares().get(i), manifest.generations().get(i)))
                .toList();
        Block block = file.nextBlock();
        for (int from = 0; from < hidden.size(); from += SHARES_AT_ONCE) {
            int to = Math.min(hidden.size(), from + SHARES_AT_ONCE);
            List<Share> shares = hawser.create(hidden.subList(from, to));
            for (; block != null && block.share() < to; block = file.nextBlock()) {
                awaitInFlight(BLOCKS_IN_FLIGHT - 1);
                put(hidden.get(block.share()), block);
            }
            awaitInFlight(0);
            shares.forEach(Share::close);
        }
    }

    private void put(String share, Block block) {
        inFlight.add(hawser.transactAsync(OPTIONS, tx -> {
            ShareWriter writer = ((RawTransaction) tx).writer(share);
            // The read makes a late copy from an interrupted run lose, where it would else overwrite newer commits.
            writer.dependOn(block.range());
            boolean missing = writer.pages().firstIn(block.range()) == null;
            if (missing) {
                block.objects().forEach(writer::write);
            }
            return missing;
        }));
    }

    private void awaitInFlight(int most) {
        while (inFlight.size() > most) {
            Outcome<Boolean> outcome = inFlight.remove().join();
            if (!(outcome instanceof Outcome.Committed)) {
                throw new IllegalStateException("The restore was interrupted: " + outcome + ". Run it again to go on.");
            }
        }
    }
}
