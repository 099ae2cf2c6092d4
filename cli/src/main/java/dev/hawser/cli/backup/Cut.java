package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.client.copy.PageCursor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Doubt;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Every share of a cluster at one time, held in memory. It has every commit that was confirmed before it was asked for. */
public final class Cut {
    private static final int BLOCK_BYTES = 256 << 10;
    private static final int SHARES_PER_OPEN = 1_024;
    private static final Duration DOUBT_POLL = Duration.ofMillis(100);

    private final Manifest manifest;
    private final List<Pages> shares;

    private Cut(long time, List<String> names, List<Pages> shares) {
        this.shares = shares;
        long objects = shares.stream().mapToLong(Pages::size).sum();
        manifest = new Manifest(new SecureRandom().nextLong() | 1, time, Instant.now(), names, objects);
    }

    /**
     * Opens every share, and takes a snapshot. The client must have the admin right, or it would not see them all.
     *
     * @throws IllegalStateException if there was no whole cut within the patience
     */
    public static Cut take(Hawser hawser, Duration patience) {
        long deadlineNanos = System.nanoTime() + patience.toNanos();
        Set<String> open = new HashSet<>();
        List<String> names = hawser.list("");
        while (true) {
            openMissing(hawser, names, open);
            var snapshot = (RawSnapshot) hawser.snapshot();
            // The snapshot may hold half of a commit whose other half is in a share created meanwhile. Such a share
            // existed before the snapshot was taken, so a list asked for afterwards has it.
            names = hawser.list("");
            String obstacle = "new shares are created faster than they can be opened";
            if (!snapshot.unavailableShares().isEmpty()) {
                obstacle = "the share " + snapshot.unavailableShares().get(0) + " is unavailable";
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            } else if (open.containsAll(names)) {
                Optional<String> doubtful = names.stream()
                        .filter(name -> snapshot.reader(name).pages().firstIn(Doubt.KEYS) != null)
                        .findFirst();
                if (doubtful.isEmpty()) {
                    return new Cut(
                            snapshot.time(),
                            names,
                            names.stream()
                                    .map(name -> snapshot.reader(name).pages())
                                    .toList());
                }
                obstacle = "a commit to the share " + doubtful.get() + " is in doubt";
                LockSupport.parkNanos(DOUBT_POLL.toNanos());
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new IllegalStateException("No backup was taken, because " + obstacle + ". See 'hawser status'.");
            }
        }
    }

    /** Writes the cut to a new file, which gets its name only once it is whole and durable. */
    public Manifest writeTo(Path path) throws IOException {
        Path folder = Objects.requireNonNull(path.toAbsolutePath().getParent());
        Path partial = Files.createTempFile(folder, path.getFileName() + ".", ".partial");
        try {
            try (FileChannel channel = FileChannel.open(partial, StandardOpenOption.WRITE)) {
                var out = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
                var writer = new BackupFile.Writer(out, manifest);
                for (int share = 0; share < shares.size(); share++) {
                    writeShare(share, writer);
                }
                out.flush();
                channel.force(true);
            }
            Files.move(partial, path);
            try (FileChannel channel = FileChannel.open(folder)) {
                channel.force(true);
            }
        } finally {
            Files.deleteIfExists(partial);
        }
        return manifest;
    }

    private void writeShare(int share, BackupFile.Writer writer) throws IOException {
        List<Change.Put> objects = new ArrayList<>();
        int bytes = 0;
        for (PageCursor cursor = shares.get(share).scan(KeyRange.ORDINARY); cursor.next(); ) {
            var object = new Change.Put(cursor.key(), cursor.value());
            objects.add(object);
            bytes += object.key().length() + object.object().length;
            if (bytes >= BLOCK_BYTES) {
                writer.write(new Block(share, objects));
                objects = new ArrayList<>();
                bytes = 0;
            }
        }
        if (!objects.isEmpty()) {
            writer.write(new Block(share, objects));
        }
    }

    private static void openMissing(Hawser hawser, List<String> names, Set<String> open) {
        List<String> missing =
                names.stream().filter(name -> !open.contains(name)).toList();
        for (int from = 0; from < missing.size(); from += SHARES_PER_OPEN) {
            hawser.open(missing.subList(from, Math.min(missing.size(), from + SHARES_PER_OPEN)));
        }
        open.addAll(missing);
    }
}
