package dev.hawser.audit.client;

import dev.hawser.ReadContext;
import dev.hawser.Transaction;
import dev.hawser.Update;
import dev.hawser.audit.record.Step;
import dev.hawser.audit.record.Step.Verb;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes calls on a snapshot or in a transaction, and notes each with its answer. */
final class Calls {
    private final ReadContext context;
    private final String stamp;
    private final List<Step> steps = new ArrayList<>();

    Calls(ReadContext context, String stamp) {
        this.context = context;
        this.stamp = stamp;
    }

    List<Step> steps() {
        return steps;
    }

    @Nullable
    Box get(Block block, String key) {
        Box box = block.slots().get(context, key);
        note(Verb.GET, block, key, Box.text(box));
        return box;
    }

    Map<String, Box> scan(Block block, int from, int to, int limit) {
        Map<String, Box> found =
                block.slots().scan(context, Step.slot(from), to == Step.SLOTS ? null : Step.slot(to), limit);
        String text = found.entrySet().stream()
                .map(entry -> entry.getKey() + '=' + Box.text(entry.getValue()))
                .collect(Collectors.joining(","));
        note(Verb.SCAN, block, from + "," + to + "," + limit, text);
        return found;
    }

    void count(Block block, String counter) {
        note(Verb.COUNT, block, counter, String.valueOf(block.counter(counter).get(context)));
    }

    void queue(Block block) {
        note(Verb.QUEUE, block, "", String.join(",", block.trucks().values(context)));
    }

    void order(Block block) {
        note(Verb.ORDER, block, "", String.join(",", block.plan().ids(context)));
    }

    void put(Block block, String key, String container) {
        Box box = new Box(container, stamp);
        block.slots().put(tx(), key, box);
        note(Verb.PUT, block, key, Box.text(box));
    }

    void sign(Block block) {
        put(block, Step.RECEIPT + stamp, tx().id().toString());
    }

    void receipts(Block block) {
        block.slots()
                .scan(context, Step.RECEIPT, Step.slot(0), Integer.MAX_VALUE)
                .forEach((key, box) -> note(Verb.GET, block, key, Box.text(box)));
    }

    void delete(Block block, String key) {
        block.slots().delete(tx(), key);
        note(Verb.DELETE, block, key, "");
    }

    void restamp(Block block, String key, String container) {
        block.slots().update(tx(), key, Update.set("stamp", stamp).onlyIf("container", container));
        note(Verb.RESTAMP, block, key, Box.text(new Box(container, stamp)));
    }

    void onlyIf(Block block, String key, @Nullable Box shown, @Nullable String version) {
        note(Verb.ONLY_IF, block, key, Box.text(shown));
        block.slots().onlyIfVersion(tx(), key, version);
    }

    boolean hasLost(Block block, String key) {
        boolean lost = tx().hasLost();
        if (lost) {
            note(Verb.LOST, block, key, "");
        }
        return lost;
    }

    void add(Block block, String counter, long amount) {
        block.counter(counter).add(tx(), amount);
        note(Verb.ADD, block, counter, String.valueOf(amount));
    }

    void append(Block block) {
        String truck = "truck@" + stamp;
        block.trucks().append(tx(), truck);
        note(Verb.APPEND, block, "", truck);
    }

    boolean poll(Block block) {
        String truck = block.trucks().poll(tx());
        note(Verb.POLL, block, "", Objects.toString(truck, ""));
        return truck != null;
    }

    void insertBefore(Block block, String id, String anchor) {
        block.plan().remove(tx(), id);
        block.plan().insertBefore(tx(), anchor, id, stamp);
        note(Verb.INSERT_BEFORE, block, id, anchor);
    }

    void moveAfter(Block block, String id, String anchor) {
        block.plan().moveAfter(tx(), id, anchor);
        note(Verb.MOVE_AFTER, block, id, anchor);
    }

    void remove(Block block, String id) {
        block.plan().remove(tx(), id);
        note(Verb.REMOVE, block, id, "");
    }

    private Transaction tx() {
        return (Transaction) context;
    }

    private void note(Verb verb, Block block, String key, String text) {
        steps.add(new Step(verb, block.number(), key, text));
    }
}
