package dev.hawser.web;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.hawser.Hawser;
import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Snapshot;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The Java half of {@code model.test.ts}. It plays one random transaction, as the old or as the new program. */
final class ScriptPlayer {
    record OldSize(int width) {}

    record OldBox(String number, int weight, OldSize size) implements Box<OldBox> {
        @Override
        public OldBox with(int weight, OldBox sized) {
            return new OldBox(number, weight, sized.size);
        }
    }

    record NewSize(int width, @Nullable Integer height) {}

    record NewBox(
            String number,
            int weight,
            NewSize size,
            @Nullable String hazmat) implements Box<NewBox> {
        @Override
        public NewBox with(int weight, NewBox sized) {
            return new NewBox(number, weight, sized.size, hazmat);
        }
    }

    interface Box<B> {
        String number();

        int weight();

        /** Builds a box like this one, with that weight and the very size that the other box has. */
        B with(int weight, B sized);
    }

    private final ObjectMapper json = new ObjectMapper();
    private final Hawser hawser;

    ScriptPlayer(Hawser hawser) {
        this.hawser = hawser;
    }

    String play(String shareName, String text) throws Exception {
        JsonNode script = json.readTree(text);
        Share share = hawser.open(shareName);
        // A transaction that reads everything brings the snapshot up to the other client's last commit.
        hawser.run(tx -> share.inspector().collections(tx));
        Snapshot earlier = hawser.snapshot();
        try {
            hawser.run(tx -> {
                Run<?> run = script.path("isNew").asBoolean()
                        ? new Run<>(share, NewBox.class, tx, earlier)
                        : new Run<>(share, OldBox.class, tx, earlier);
                script.path("steps").forEach(run::step);
            });
        } catch (MappingException mayLoseAField) {
            return "refused";
        }
        return "played";
    }

    private final class Run<B extends Box<B>> {
        private final Share share;
        private final Class<B> type;
        private final Transaction tx;
        private final Snapshot earlier;
        private final SharedMap<String, B> slots;

        Run(Share share, Class<B> type, Transaction tx, Snapshot earlier) {
            this.share = share;
            this.type = type;
            this.tx = tx;
            this.earlier = earlier;
            slots = share.map("slots", type);
        }

        void step(JsonNode step) {
            String key = step.path("key").asText();
            String other = step.path("other").asText();
            B box = json.convertValue(step.path("box"), type);
            SharedQueue<B> queue = share.queue("queue", type);
            SharedList<B> list = share.list("list", type);
            switch (step.path("action").asText()) {
                case "put" -> put(key, box);
                case "overwrite" -> slots.overwrite(tx, key, box);
                case "putText" -> share.map("slots", String.class).put(tx, key, box.number());
                case "delete" -> slots.delete(tx, key);
                case "edit" -> boxAt(tx, key).ifPresent(old -> put(key, box.with(old.weight() + 1, box)));
                case "update" ->
                    boxAt(tx, key).ifPresent(old -> slots.update(tx, key, Update.set("weight", box.weight())));
                case "moveTo" -> {
                    if (!key.equals(other) && slots.containsKey(tx, key)) {
                        slots.delete(tx, other);
                    }
                    slots.moveTo(tx, key, slots, other);
                }
                case "copy" -> boxAt(tx, key).ifPresent(found -> put(other, found));
                case "copyEarlier" -> boxAt(earlier.unchecked(), key).ifPresent(found -> put(other, found));
                case "swap" ->
                    boxAt(tx, key)
                            .ifPresent(first -> boxAt(tx, other).ifPresent(second -> {
                                put(key, second);
                                put(other, first);
                            }));
                case "takeSize" -> boxAt(tx, other).ifPresent(found -> put(key, box.with(box.weight(), found)));
                case "enqueue" -> boxAt(tx, key).ifPresent(found -> queue.append(tx, found));
                case "dequeue" -> put(key, queue.poll(tx));
                case "toList" ->
                    boxAt(tx, key).ifPresent(found -> {
                        list.remove(tx, other);
                        list.append(tx, other, found);
                    });
                case "fromList" -> put(key, list.get(tx, other));
                default -> throw new IllegalArgumentException("There is no step " + step);
            }
        }

        private void put(String key, @Nullable B box) {
            if (box != null) {
                slots.put(tx, key, box);
            }
        }

        private Optional<B> boxAt(ReadContext context, String key) {
            try {
                return Optional.ofNullable(slots.get(context, key));
            } catch (MappingException holdsText) {
                return Optional.empty();
            }
        }
    }
}
