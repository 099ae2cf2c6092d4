package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.HawserClient;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.directory.NamePatterns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Restores some shares of a backup into a cluster that is in use. It overwrites nothing, and can be interrupted and run again. */
final class ShareRestorer {
    private final Path path;
    private final Manifest manifest;
    private final Hawser hawser;

    /** By their positions in the manifest, the names that the shares get. */
    private final NavigableMap<Integer, String> targets;

    /** By the shares of the backup, those that they become. */
    private final Map<ShareIdentity, ShareIdentity> successors = new HashMap<>();

    private final List<List<Integer>> batches = new ArrayList<>();
    private final boolean isSameCluster;

    ShareRestorer(Path path, Manifest manifest, NavigableMap<Integer, String> targets, Hawser hawser)
            throws IOException {
        this.path = path;
        this.manifest = manifest;
        this.targets = targets;
        this.hawser = hawser;
        isSameCluster =
                manifest.cluster() == ((HawserClient) hawser).feeds().cluster().getAsLong();
        long[] allSizes = Restorer.sizesOfShares(path, manifest);
        List<Integer> chosen = List.copyOf(targets.keySet());
        long[] sizes = chosen.stream().mapToLong(share -> allSizes[share]).toArray();
        for (int from = 0, to; from < sizes.length; from = to) {
            to = Restorer.endOfBatch(sizes, from);
            batches.add(chosen.subList(from, to));
        }
    }

    /** Names the shares that match a pattern. Each star of the new pattern stands for what that of the old one has matched. */
    static NavigableMap<Integer, String> rename(List<String> names, String pattern, String newPattern) {
        String[] pieces = pattern.split("\\*", -1);
        String[] newPieces = newPattern.split("\\*", -1);
        if (pieces.length != newPieces.length) {
            throw new IllegalArgumentException(
                    "--as needs as many stars as --shares, as in --shares 'yard/*' --as 'recovered/*'.");
        }
        NavigableMap<Integer, String> targets = new TreeMap<>();
        for (int share = 0; share < names.size(); share++) {
            String name = names.get(share);
            if (NamePatterns.matches(pattern, name)) {
                var target = new StringBuilder(newPieces[0]);
                for (int piece = 1, from = pieces[0].length(); piece < pieces.length; piece++) {
                    int to = piece == pieces.length - 1
                            ? name.length() - pieces[piece].length()
                            : name.indexOf(pieces[piece], from);
                    target.append(name, from, to).append(newPieces[piece]);
                    from = to + pieces[piece].length();
                }
                targets.put(share, target.toString());
            }
        }
        if (targets.isEmpty()) {
            throw new IllegalArgumentException("The backup has no share that matches '" + pattern
                    + "'. For a deleted share, give --at a time before the deletion.");
        } else if (Set.copyOf(targets.values()).size() < targets.size()) {
            throw new IllegalArgumentException("'" + newPattern + "' would give several shares one name.");
        }
        return targets;
    }

    /** Returns the number of objects. */
    long restore() throws IOException {
        // All are created first, as a reference holds its target's generation.
        for (List<Integer> batch : batches) {
            List<Share> shares = create(batch);
            var snapshot = (RawSnapshot) hawser.snapshot();
            for (int share : batch) {
                ShareCopy created = snapshot.reader(targetOf(share)).base();
                successors.put(
                        new ShareIdentity(
                                manifest.shares().get(share),
                                manifest.generations().get(share)),
                        new ShareIdentity(created.name(), created.generation()));
            }
            shares.forEach(Share::close);
        }
        pass(null);
        return pass(new BulkWriter(hawser, "restore"));
    }

    /** Fails unless each target holds only whole blocks of its share, which an earlier run has left. With a writer it adds the others. */
    private long pass(@Nullable BulkWriter writes) throws IOException {
        long objects = 0;
        try (BackupFile file = BackupFile.open(path)) {
            Block block = file.nextBlock();
            for (List<Integer> batch : batches) {
                List<Share> shares = create(batch);
                var snapshot = (RawSnapshot) hawser.snapshot();
                for (int share : batch) {
                    Pages held = snapshot.reader(targetOf(share)).pages();
                    long restored = 0;
                    for (; block != null && block.share() <= share; block = file.nextBlock()) {
                        if (block.share() == share) {
                            Block adapted = adapt(block, objects);
                            objects += block.objects().size();
                            if (adapted.objects().stream()
                                    .allMatch(put -> Arrays.equals(held.get(put.key()), put.object()))) {
                                restored += block.objects().size();
                            } else if (writes != null) {
                                writes.submit(tx -> put(adapted, tx.writer(targetOf(share))));
                            }
                        }
                    }
                    if (held.size() > restored) {
                        throw occupied(targetOf(share));
                    }
                }
                if (writes != null) {
                    writes.awaitAll();
                }
                shares.forEach(Share::close);
            }
        }
        return objects;
    }

    /** The read makes a late copy from an interrupted run lose, where it would else overwrite newer commits. */
    private static void put(Block block, ShareWriter writer) {
        writer.dependOn(block.range());
        for (Change.Put put : block.objects()) {
            byte[] held = writer.base().get(put.key());
            if (held == null) {
                writer.write(put);
            } else if (!Arrays.equals(held, put.object())) {
                throw occupied(writer.base().name());
            }
        }
    }

    private static IllegalStateException occupied(String share) {
        return new IllegalStateException(
                "The share '" + share
                        + "' holds other data, and a restore overwrites nothing. Give another name with --as, or delete the share first.");
    }

    private Block adapt(Block block, long objectsBefore) {
        List<Change.Put> objects = new ArrayList<>();
        for (Change.Put put : block.objects()) {
            CollectionKey collection = isSameCluster ? null : CollectionKey.owning(put.key());
            boolean isQueued = collection != null && collection.kind() == CollectionKind.QUEUE;
            objects.add(new Change.Put(
                    isQueued
                            ? Effects.earlyAppendKey(
                                    Objects.requireNonNull(collection).prefix(), objectsBefore + objects.size())
                            : put.key(),
                    Reference.replaceAll(put.object(), this::redirect)));
        }
        return new Block(block.share(), objects);
    }

    private Reference redirect(Reference reference) {
        ShareIdentity successor = successors.get(new ShareIdentity(reference.share(), reference.generation()));
        return successor == null ? reference : new Reference(successor.name(), successor.generation(), reference.key());
    }

    private List<Share> create(List<Integer> batch) {
        return hawser.create(batch.stream().map(this::targetOf).toList());
    }

    private String targetOf(int share) {
        return Objects.requireNonNull(targets.get(share));
    }
}
