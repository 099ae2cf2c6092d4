package dev.hawser.web;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.KeyOccupiedException;
import dev.hawser.MappingException;
import dev.hawser.Range;
import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.Transaction;
import dev.hawser.TransactionAbortedException;
import dev.hawser.Update;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The Java half of {@code write-table.test.ts}, which has the cases. */
final class WritePlayer {
    record OlderLid(String colour) {}

    record Older(String number, int kg, BigDecimal fee, Instant eta, OlderLid lid) {}

    record NewerLid(String colour, @Nullable String lock) {}

    record Newer(
            String number,
            int kg,
            BigDecimal fee,
            Instant eta,
            NewerLid lid,
            @Nullable String owner) {}

    /** A program, by the box and the lid that it builds. */
    private record Program<B>(Class<B> type, B box, Object lid, Supplier<B> newBox) {}

    private static final Older OLDER =
            new Older("built", 3, new BigDecimal("3.50"), Instant.ofEpochSecond(3), new OlderLid("red"));
    private static final Newer NEWER =
            new Newer("built", 3, OLDER.fee(), OLDER.eta(), new NewerLid("red", "bolt"), "Bea");

    private final ObjectMapper json = new ObjectMapper();
    private final Hawser hawser;

    WritePlayer(Hawser hawser) {
        this.hawser = hawser;
    }

    /** Makes a transaction of each case, and returns how they ended. */
    String play(String shareName, String reach, String program, String text) throws Exception {
        JsonNode cases = json.readTree(text);
        Range[] ranges =
                cases.findValuesAsText("collection").stream().map(Range::of).toArray(Range[]::new);
        Program<?> writer = program.equals("older")
                ? new Program<>(Older.class, OLDER, OLDER.lid(), WritePlayer::newOlder)
                : new Program<>(Newer.class, NEWER, NEWER.lid(), () -> NEWER);
        List<String> endings = new ArrayList<>();
        try (Share share = switch (reach) {
            case "open" -> hawser.open(shareName);
            case "ranges" -> hawser.open(shareName, ranges[0], ranges);
            default -> hawser.remote(shareName);
        }) {
            // What one case meets would change the others, so the older program meets the new fields before all.
            var first = share.map(cases.path(0).path("collection").asText(), writer.type());
            hawser.run(tx -> first.require(tx, "newer"));
            for (JsonNode one : cases) {
                try {
                    String name = one.path("collection").asText();
                    hawser.run(tx -> one.path("writes").forEach(write -> write(tx, share, name, writer, write)));
                    endings.add("committed");
                } catch (MappingException mayLoseAField) {
                    endings.add("refused");
                } catch (TransactionAbortedException | KeyOccupiedException | NoSuchElementException falseCondition) {
                    endings.add("aborted");
                }
            }
        }
        return String.join(" ", endings);
    }

    /** Only this instance counts as new, so it is another than the one that the other writes store. */
    private static Older newOlder() {
        return Records.asNew(new Older("built", 3, OLDER.fee(), OLDER.eta(), Records.asNew(new OlderLid("red"))));
    }

    private static <B> void write(Transaction tx, Share share, String name, Program<B> program, JsonNode write) {
        SharedMap<String, B> map = share.map(name, program.type());
        SharedList<B> list = share.list(name, program.type());
        String key = write.path(1).asText();
        switch (write.path(0).asText()) {
            case "put" -> map.put(tx, key, program.box());
            case "overwrite" -> map.overwrite(tx, key, program.box());
            case "delete" -> map.delete(tx, key);
            case "putNew" -> map.put(tx, key, program.newBox().get());
            case "discard" -> map.discard(tx, key);
            case "copy" -> Optional.ofNullable(map.get(tx, key)).ifPresent(found -> map.put(tx, "copy", found));
            case "discardJob" -> share.queue(name, program.type()).discard(tx);
            case "discardFromList" -> list.discard(tx, key);
            case "setLid" -> map.update(tx, key, Update.set("lid", program.lid()));
            case "addKg" -> map.update(tx, key, Update.add("kg", 1));
            case "move" -> map.moveTo(tx, key, map, "absent");
            case "enqueue" -> share.queue(name, program.type()).append(tx, program.box());
            case "poll" -> share.queue(name, program.type()).poll(tx);
            case "appendToList" -> list.append(tx, key, program.box());
            case "replaceInList" -> {
                if (!list.replace(tx, key, program.box())) {
                    throw new NoSuchElementException(key);
                }
            }
            case "removeFromList" -> list.remove(tx, key);
            case "addToSet" -> share.set(name, String.class).add(tx, key);
            case "deleteFromSet" -> share.set(name, String.class).remove(tx, key);
            case "addToCounter" -> share.counter(name).add(tx, 2);
            case "setCounter" -> share.counter(name).set(tx, 0);
            default -> throw new IllegalArgumentException("There is no write " + write);
        }
    }
}
