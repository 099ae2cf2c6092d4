package dev.hawser.testkit.objects;

import dev.hawser.Records;
import dev.hawser.Share;
import dev.hawser.SharedList;
import dev.hawser.SharedMap;
import dev.hawser.SharedQueue;
import dev.hawser.Transaction;
import dev.hawser.Update;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;

/** The edits of a program whose records lack the field {@code secret}. Each is given as its name and two keys. */
public final class OldProgram implements BiConsumer<Transaction, List<String>> {
    /** These lose nothing, and are never refused. */
    static final List<String> SAFE = List.of("swap", "with", "withSeal", "update", "move", "moveTo", "toQueue");

    /** These are refused wherever they would remove a secret. */
    static final List<String> RISKY = List.of(
            "delete",
            "put",
            "putNew",
            "rebuild",
            "copy",
            "setSeal",
            "dropSeal",
            "poll",
            "pollInto",
            "remove",
            "replace");

    /** These may remove the secrets of the map's first key. */
    static final List<String> DROPPING = List.of("overwrite", "discard");

    public record Seal(String id, int state) {}

    public record Box(String id, int state, Seal seal, List<Seal> used) {}

    private final SharedMap<String, Box> map;
    private final SharedList<Box> list;
    private final SharedQueue<Box> queue;

    public OldProgram(Share share, String name) {
        map = share.map(name, Box.class);
        list = share.list(name, Box.class);
        queue = share.queue(name, Box.class);
    }

    /** Loads the program's classes anew, so that it has met no unknown field, like a process that has just started. */
    @SuppressWarnings("unchecked")
    static BiConsumer<Transaction, List<String>> start(Share share, String name) throws ReflectiveOperationException {
        String own = OldProgram.class.getName();
        var loader = new ClassLoader(OldProgram.class.getClassLoader()) {
            @Override
            protected Class<?> loadClass(String type, boolean resolve) throws ClassNotFoundException {
                if (!type.startsWith(own)) {
                    return super.loadClass(type, resolve);
                }
                try (InputStream file = getResourceAsStream(type.replace('.', '/') + ".class")) {
                    byte[] code = Objects.requireNonNull(file).readAllBytes();
                    Class<?> loaded = findLoadedClass(type);
                    return loaded != null ? loaded : defineClass(type, code, 0, code.length);
                } catch (IOException unreadable) {
                    throw new ClassNotFoundException(type, unreadable);
                }
            }
        };
        return (BiConsumer<Transaction, List<String>>)
                loader.loadClass(own).getConstructor(Share.class, String.class).newInstance(share, name);
    }

    @Override
    public void accept(Transaction tx, List<String> edit) {
        String key = edit.get(1);
        switch (edit.get(0)) {
            case "delete" -> map.delete(tx, key);
            case "discard" -> map.discard(tx, key);
            case "put" -> map.put(tx, key, new Box("new", 0, new Seal("new", 0), List.of()));
            case "putNew" -> map.put(tx, key, Records.asNew(new Box("new", 0, newSeal(), List.of())));
            case "overwrite" -> map.overwrite(tx, key, new Box("new", 0, new Seal("new", 0), List.of()));
            case "update" -> map.update(tx, key, Update.add("state", 1));
            case "setSeal" -> map.update(tx, key, Update.set("seal", newSeal()));
            case "remove" -> list.remove(tx, key);
            case "poll" -> queue.poll(tx);
            case "pollInto" -> {
                Box head = queue.poll(tx);
                if (head != null) {
                    map.put(tx, key, head);
                }
            }
            default -> {
                Box box = map.get(tx, key);
                if (box != null) {
                    edit(tx, edit.get(0), box, key, edit.get(2));
                }
            }
        }
    }

    private void edit(Transaction tx, String edit, Box box, String key, String other) {
        switch (edit) {
            case "with" -> map.put(tx, key, Records.with(box, "state", box.state() + 1));
            case "withSeal" -> map.put(tx, key, Records.with(box, "seal", Records.with(box.seal(), "state", 1)));
            case "dropSeal" -> map.put(tx, key, Records.with(box, "used", List.of()));
            case "rebuild" ->
                map.put(tx, other, new Box(box.id(), 1, new Seal(box.seal().id(), 1), box.used()));
            case "copy" -> map.put(tx, other, box);
            case "replace" -> list.replace(tx, other, box);
            case "toQueue" -> {
                queue.append(tx, box);
                map.delete(tx, key);
            }
            default -> move(tx, edit, box, key, other);
        }
    }

    private void move(Transaction tx, String edit, Box box, String key, String other) {
        Box there = map.get(tx, other);
        if (there != null && edit.equals("swap")) {
            map.put(tx, key, there);
            map.put(tx, other, box);
        } else if (there == null && edit.equals("moveTo")) {
            map.moveTo(tx, key, map, other);
        } else if (there == null) {
            map.delete(tx, key);
            map.put(tx, other, Records.with(box, "state", 2));
        }
    }

    private static Seal newSeal() {
        return Records.asNew(new Seal("new", 0));
    }
}
