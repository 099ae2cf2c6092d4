package dev.hawser.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.hawser.Hawser;
import dev.hawser.Share;
import dev.hawser.cli.backup.ScratchFile;
import dev.hawser.cli.common.BulkWriter;
import dev.hawser.client.HawserClient;
import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.commit.Fingerprints;
import dev.hawser.kernel.history.ListedShare;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.SealNote;
import dev.hawser.server.json.JsonEntry;
import dev.hawser.server.json.TypedJson;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The steps of archiving one share. Each can be repeated, also by two runs at once.
 *
 * <p><b>Why no commit is lost.</b> Once its leader has the {@link SealNote}, no write to the share passes. One that was prepared before holds
 * off a transaction that reads the whole share until it is decided. So such a transaction, if it sees the note, sees the share as it will be
 * deleted, and the file is compared with that.
 */
record Archive(Hawser hawser, String name, Path folder) {
    private static final int FIRST_VERSION = 11;

    /** File systems allow 255 bytes. */
    private static final int MOST_NAME_CHARS = 200;

    private static final int DIGEST_BYTES = 8;
    private static final String ENDING = "(\\p{XDigit}{" + 2 * DIGEST_BYTES + "})(@\\d+)?\\.jsonl";

    /** A seal cannot be taken back, so it first sees whether the share can be exported and read back, and whether the disk has room. */
    void rehearse(int id) throws IOException {
        Path partial = newPartialFile();
        try {
            export(id, partial);
            try (var scratch = new ScratchFile(ScratchFile.defaultFolder())) {
                var file = new TextFile(partial, "The export of '" + name + "'", UTF_8);
                new Staging(file, new JsonLines(file), scratch.newSpool()).run();
            }
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    private void export(int id, Path file) throws IOException {
        try (var out = new PrintWriter(Files.newBufferedWriter(file))) {
            List<ListedShare> written = new Export(out).write(hawser, name, false);
            requireSame(written.get(0).id() == id);
        }
        sync(file, StandardOpenOption.WRITE);
    }

    /** Returns all that the share will ever hold. */
    Pages seal(int id) {
        try (Share share = hawser.open(name)) {
            if (!((HawserClient) hawser).feeds().speaks().test(FIRST_VERSION)) {
                throw new IllegalStateException(
                        "Archiving needs release 0.6.0 on every server. Finish the upgrade first.");
            }
            requireSame(hawser.locate(name).id() == id);
            var transactions = new BulkWriter(hawser, "archive");
            transactions.call(tx -> {
                ShareWriter writer = tx.writer(share.name());
                if (writer.get(SealNote.KEY) == null) {
                    writer.write(new Change.Put(SealNote.KEY, Fields.NONE));
                }
                return true;
            });
            Pages whole = transactions.call(tx -> {
                ShareWriter writer = tx.writer(share.name());
                writer.dependOn(KeyRange.ORDINARY);
                return writer.base().pages();
            });
            requireSame(whole.get(SealNote.KEY) != null);
            return whole;
        }
    }

    /** Returns the file, which is durable. It is named for its contents and the share's id, so it replaces none but its equal. */
    Path write(int id, Pages whole) throws IOException {
        Path partial = newPartialFile();
        try {
            export(id, partial);
            check(partial, name, whole);
            Path file = folder.resolve(stem() + digestOf(partial) + endingFor(id));
            Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
            sync(folder, StandardOpenOption.READ);
            return file;
        } finally {
            Files.deleteIfExists(partial);
        }
    }

    /** Returns the archives of all shares that have had the name. */
    List<Path> files() throws IOException {
        Pattern own = Pattern.compile(Pattern.quote(stem()) + ENDING);
        try (Stream<Path> files = Files.list(folder)) {
            return files.filter(file ->
                            own.matcher(String.valueOf(file.getFileName())).matches())
                    .sorted()
                    .toList();
        }
    }

    /** Tells whether the file still has the contents that its name was made from. */
    static boolean isUnchanged(Path file) throws IOException {
        Matcher named = Pattern.compile(".*\\." + ENDING).matcher(String.valueOf(file.getFileName()));
        return named.matches() && named.group(1).equals(digestOf(file));
    }

    /** The files of release 0.6.0 have no id. */
    static String endingFor(int id) {
        return "@" + id + ".jsonl";
    }

    /** Reads the file as an import does, and compares each line with its object. */
    static void check(Path file, String name, Pages whole) throws IOException {
        Deque<Change.Put> expected = new ArrayDeque<>();
        InOrder.visit(
                Export.dataOf(whole), KeyRange.ORDINARY, (key, object) -> expected.add(new Change.Put(key, object)));
        boolean isEmpty = expected.isEmpty();
        new JsonLines(new TextFile(file, file.toString(), UTF_8)).forEach(line -> {
            JsonEntry entry = line.entry().get();
            Change.Put object = expected.poll();
            if (!entry.share().equals(name)
                    || !(object == null ? isEmpty && entry.key() == null : holds(entry, object))) {
                throw differs(name, "in line " + line.number());
            }
        });
        if (!expected.isEmpty()) {
            throw differs(name, "at its end");
        }
    }

    /** The line of a queue's item has only the queue's key. And an export says of a reference only whether its share exists. */
    private static boolean holds(JsonEntry entry, Change.Put object) {
        CollectionKey collection = entry.collection();
        boolean hasItsKey = (collection != null && collection.kind() == CollectionKind.QUEUE)
                ? collection.range().contains(object.key())
                : object.key().equals(entry.key());
        return hasItsKey
                && (Arrays.equals(entry.object(), object.object())
                        || shown(entry.object()).equals(shown(object.object())));
    }

    private static JsonNode shown(byte[] object) {
        return new TypedJson(reference -> TypedJson.CURRENT_GENERATION).ofObject(object);
    }

    private static IllegalStateException differs(String name, String where) {
        return new IllegalStateException(
                "The file differs from the share %s, so '%s' was not deleted. Check the disk, and run it again."
                        .formatted(where, name));
    }

    private void requireSame(boolean isSameShare) {
        if (!isSameShare) {
            throw new IllegalStateException("The share '" + name + "' has been deleted or replaced meanwhile.");
        }
    }

    private String stem() {
        String safe = URLEncoder.encode(name, UTF_8);
        return (safe.length() <= MOST_NAME_CHARS
                        ? safe
                        : safe.substring(0, MOST_NAME_CHARS) + "~" + Integer.toHexString(name.hashCode()))
                + ".";
    }

    private Path newPartialFile() throws IOException {
        Path partial = Files.createTempFile(folder, "hawser-", ".partial");
        // A signal ends the process without running a finally.
        partial.toFile().deleteOnExit();
        return partial;
    }

    private static void sync(Path path, StandardOpenOption mode) throws IOException {
        try (FileChannel channel = FileChannel.open(path, mode)) {
            channel.force(true);
        }
    }

    private static String digestOf(Path file) throws IOException {
        MessageDigest digest = Fingerprints.sha256();
        try (InputStream in = new DigestInputStream(Files.newInputStream(file), digest)) {
            in.transferTo(OutputStream.nullOutputStream());
        }
        return HexFormat.of().formatHex(digest.digest(), 0, DIGEST_BYTES);
    }
}
