package dev.hawser.cli.backup;

import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.cli.transfer.Generations;
import dev.hawser.cli.transfer.LoadNote;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.directory.NamePatterns;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restores some shares of a backup into a cluster that is in use. It fills only new shares, and can be interrupted and run again. */
final class ShareRestorer {
    private ShareRestorer() {}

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

    /** Takes the new names by the shares' positions in the manifest, and returns the number of objects. The shares stay closed. */
    static long restore(
            Path path,
            NavigableMap<Integer, String> targets,
            @Nullable OutsideReferences outside,
            HawserClient hawser,
            BulkWriter writes,
            Consumer<String> tell)
            throws IOException {
        try (var scratch = new ScratchFile(ScratchFile.defaultFolder());
                BackupFile file = BackupFile.open(path)) {
            Spool spool = scratch.newSpool();
            long objects = fill(spool, file, targets);
            var redirects = new Redirects(file.manifest(), targets, spool, hawser, outside);
            Generations generations = redirects.generations();
            Map<String, String> ids = new LinkedHashMap<>();
            for (ListedShare share : spool.shares()) {
                requireRestorable(share, spool, generations);
                ids.put(share.name(), idOf(file.manifest(), share.id()));
            }
            List<String> referredTo = redirects.names().stream()
                    .filter(name -> !ids.containsKey(name))
                    .filter(name -> !generations.exists(name) || generations.closed(name) != null)
                    .toList();
            List<String> empty = referredTo.stream()
                    .filter(name -> !generations.exists(name))
                    .toList();
            var filling = new Filling(hawser, writes, generations, ids, 0);
            filling.begin();
            filling.holdEmpty(referredTo);
            filling.fill(spool, redirects::redirect);
            filling.hold();
            empty.forEach(name -> tell.accept(
                    "The share '%s' is referred to, so it has been created, empty and closed.".formatted(name)));
            return objects;
        }
    }

    private static void requireRestorable(ListedShare share, Spool spool, Generations generations) {
        generations.requireNoOtherFiller(share.name());
        if (generations.exists(share.name()) && generations.closed(share.name()) == null) {
            throw new IllegalStateException(
                    "The share '%s' is in use. A restore overwrites nothing. Give another name with --as, or delete the share first."
                            .formatted(share.name()));
        } else if (LoadNote.allIn(spool, share).stream().anyMatch(LoadNote::isBeingFilled)) {
            throw new IllegalStateException(
                    "The backup has only a part of what is to become '%s', as an import or a restore was filling it. Choose another moment."
                            .formatted(share.name()));
        }
    }

    /** Stands for one share at one moment. */
    private static String idOf(Manifest manifest, int position) {
        MessageDigest digest = Fingerprints.sha256();
        digest.update(new ByteWriter()
                .writeLong(manifest.id())
                .writeString(manifest.shares().get(position))
                .toArray());
        return LoadNote.idOf(digest);
    }

    private static long fill(Spool spool, BackupFile file, Map<Integer, String> targets) throws IOException {
        Map<Integer, Consumer<Change>> shares = new HashMap<>();
        targets.forEach((share, name) -> shares.put(share, spool.addCopy(new ListedShare(share, name, 0))));
        long objects = 0;
        for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
            Consumer<Change> share = shares.get(block.share());
            if (share != null) {
                block.objects().forEach(share);
                objects += block.objects().size();
            }
        }
        return objects;
    }
}
