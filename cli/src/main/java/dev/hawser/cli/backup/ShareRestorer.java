package dev.hawser.cli.backup;

import dev.hawser.cli.common.BulkWriter;
import dev.hawser.cli.transfer.Filling;
import dev.hawser.cli.transfer.Generations;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.values.Reference;
import dev.hawser.server.directory.NamePatterns;
import dev.hawser.server.host.imports.Batches;
import dev.hawser.server.host.imports.LoadNote;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restores some shares of a backup into a cluster that is in use. It fills only new shares, and can be interrupted and run again. */
final class ShareRestorer {
    /** What the backup has of one share. */
    private static final class Source {
        final Set<ShareIdentity> referenced =
                new TreeSet<>(Comparator.comparing(ShareIdentity::name).thenComparingLong(ShareIdentity::generation));
        final List<LoadNote> fillersNotes = new ArrayList<>(0);
        long objects;

        /** Tells whether the object is to be restored. The new share is closed under a number of its own. */
        boolean take(Change.Put put) {
            objects++;
            var unused = Reference.replaceAll(put.object(), reference -> {
                referenced.add(new ShareIdentity(reference.share(), reference.generation()));
                return reference;
            });
            LoadNote note = LoadNote.in(put.key(), put.object());
            if (note == null || note.filler() == 0) {
                return true;
            }
            fillersNotes.add(note);
            return false;
        }
    }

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
            Manifest manifest = file.manifest();
            Map<Integer, Source> sources = fill(spool, file, targets);
            var redirects = new Redirects(manifest, targets, spool, hawser, outside);
            Generations generations = redirects.generations();
            for (ListedShare share : spool.shares()) {
                requireFree(share.name(), generations);
                requireWhole(share, Objects.requireNonNull(sources.get(share.id())), manifest);
            }
            redirects.names().forEach(generations::requireLasting);
            Set<String> names = Set.copyOf(targets.values());
            List<String> referredTo = redirects.names().stream()
                    .filter(name -> !names.contains(name))
                    .filter(name -> !generations.exists(name) || generations.closed(name) != null)
                    .toList();
            List<String> empty = referredTo.stream()
                    .filter(name -> !generations.exists(name))
                    .toList();
            // Those that an earlier run has begun come first, so that nothing is created if they are refused.
            Map<String, String> ids = idsOf(sources, targets, manifest, redirects);
            ids.keySet().removeIf(name -> !generations.exists(name));
            new Filling(hawser, writes, generations, ids, 0).requireNoOtherRestore();
            Batches.of(List.copyOf(redirects.names())).forEach(generations::createClosed);
            var filling = new Filling(hawser, writes, generations, idsOf(sources, targets, manifest, redirects), 0);
            filling.begin();
            filling.holdEmpty(referredTo);
            filling.fill(spool, redirects::redirect);
            filling.hold();
            empty.forEach(name -> tell.accept(
                    "The share '%s' is referred to, so it has been created, empty and closed.".formatted(name)));
            return sources.values().stream().mapToLong(source -> source.objects).sum();
        }
    }

    private static void requireFree(String name, Generations generations) {
        generations.requireNoOtherFiller(name);
        if (generations.exists(name) && generations.closed(name) == null) {
            throw new IllegalStateException(
                    "The share '%s' is in use. A restore overwrites nothing. Give another name with --as, or delete the share first."
                            .formatted(name));
        }
    }

    private static void requireWhole(ListedShare share, Source source, Manifest manifest) {
        boolean isBeingFilled = source.fillersNotes.stream().anyMatch(LoadNote::isBeingFilled);
        if (manifest.closed() == null
                ? isBeingFilled
                : manifest.closed().contains(share.id()) && (isBeingFilled || source.fillersNotes.isEmpty())) {
            throw new IllegalStateException(
                    "The backup has only a part of what is to become '%s', as an import or a restore was filling it. Choose another moment."
                            .formatted(share.name()));
        }
    }

    /** Returns the ids of the notes by the new names. Each stands for one share at one moment, and for where its references lead. */
    private static Map<String, String> idsOf(
            Map<Integer, Source> sources, Map<Integer, String> targets, Manifest manifest, Redirects redirects) {
        Map<String, String> ids = new TreeMap<>();
        sources.forEach((position, source) -> {
            ByteWriter meaning = new ByteWriter()
                    .writeLong(manifest.id())
                    .writeString(manifest.shares().get(position));
            for (ShareIdentity target : source.referenced) {
                var before = new Reference(target.name(), target.generation(), Key.EMPTY);
                Reference after = redirects.redirect(before);
                meaning.writeString(after.share()).writeLong(after.generation());
            }
            MessageDigest digest = Fingerprints.sha256();
            digest.update(meaning.toArray());
            ids.put(Objects.requireNonNull(targets.get(position)), LoadNote.idOf(digest));
        });
        return ids;
    }

    private static Map<Integer, Source> fill(Spool spool, BackupFile file, Map<Integer, String> targets)
            throws IOException {
        Map<Integer, Source> sources = new HashMap<>();
        Map<Integer, Consumer<Change>> copies = new HashMap<>();
        targets.forEach((share, name) -> {
            sources.put(share, new Source());
            copies.put(share, spool.addCopy(new ListedShare(share, name, 0)));
        });
        for (Block block = file.nextBlock(); block != null; block = file.nextBlock()) {
            Source source = sources.get(block.share());
            if (source != null) {
                block.objects().stream().filter(source::take).forEach(copies.get(block.share()));
            }
        }
        return sources;
    }
}
