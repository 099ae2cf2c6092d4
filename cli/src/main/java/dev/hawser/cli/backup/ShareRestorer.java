package dev.hawser.cli.backup;

import dev.hawser.Hawser;
import dev.hawser.cli.transfer.ShareLoader;
import dev.hawser.client.HawserClient;
import dev.hawser.client.backup.Spool;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.objects.Change;
import dev.hawser.server.directory.NamePatterns;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restores some shares of a backup into a cluster that is in use. It overwrites nothing, and can be interrupted and run again. */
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

    /** Takes the new names by the shares' positions in the manifest, tells what it leaves out, and returns the number of objects. */
    static long restore(
            Path path,
            NavigableMap<Integer, String> targets,
            @Nullable OutsideReferences outside,
            Hawser hawser,
            Consumer<String> tell)
            throws IOException {
        try (var scratch = new ScratchFile(ScratchFile.defaultFolder());
                BackupFile file = BackupFile.open(path)) {
            Spool spool = scratch.newSpool();
            long objects = fill(spool, file, targets);
            var redirects = new Redirects(file.manifest(), targets, spool, (HawserClient) hawser, outside);
            new ShareLoader(hawser, "restore", spool, ShareLoader.OnConflict.REFUSE_OTHER_KEYS)
                    .load(redirects.generations(), redirects::redirect)
                    .sentences()
                    .forEach(tell);
            return objects;
        } catch (ShareLoader.ConflictException conflict) {
            throw new IllegalStateException(
                    conflict.getMessage()
                            + " A restore overwrites nothing. Give another name with --as, or delete the share first.",
                    conflict);
        }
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
