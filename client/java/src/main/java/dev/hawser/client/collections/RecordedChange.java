package dev.hawser.client.collections;

import dev.hawser.FeedChange;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.kernel.bytes.MalformedException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Values;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One object before and after a commit of the history, read by the rules of its key, and by its share's notes on keys. */
public record RecordedChange(
        String share, CollectionKey owner, Key stored, byte @Nullable [] was, byte @Nullable [] is, Pages keyNotes)
        implements FeedChange {
    /** Makes one whose share has no notes. */
    public RecordedChange(String share, CollectionKey owner, Key stored, byte @Nullable [] was, byte @Nullable [] is) {
        this(share, owner, stored, was, is, Pages.EMPTY);
    }

    /** Returns the net effect of this and a later change to the same object. */
    public RecordedChange then(RecordedChange later) {
        return new RecordedChange(share, owner, stored, was, later.is, keyNotes);
    }

    /** An object may have come and gone within the commit. And a list keeps its order twice, of which one side is enough. */
    public boolean saysNothing() {
        return (was == null && is == null)
                || (owner.kind() == CollectionKind.LIST
                        && new ListOrder(owner.prefix()).positions().contains(stored));
    }

    /** Takes a key of any class, or its text. */
    public boolean hasKey(Object wanted) {
        return wanted instanceof String text ? hasText(text) : hasKey(KeyClass.ofKey(wanted), wanted);
    }

    /** Returns a text that holds each stored part of a key which {@link #hasKey} takes. */
    public static String textHolding(Object wanted) {
        return wanted instanceof String text ? text : partsOf(wanted).toString();
    }

    private static List<?> partsOf(Object wanted) {
        KeyClass<Object> keys = KeyClass.ofKey(wanted);
        var any = CollectionKey.of("k", CollectionKind.mapOf(keys.stored()));
        return any.partsOf(keys.toCheckLater(any, wanted));
    }

    /** The letters of a UUID may be capitals. */
    private boolean hasText(String wanted) {
        String own = key();
        if (own.equals(wanted) || !own.equalsIgnoreCase(wanted)) {
            return own.equals(wanted);
        }
        for (Object part : partsOfKey()) {
            if (part instanceof UUID id) {
                wanted = wanted.replaceAll("(?i)" + id, id.toString());
            }
        }
        return own.equals(wanted);
    }

    private List<?> partsOfKey() {
        return decodedKey() instanceof List<?> tuple ? tuple : List.of(decodedKey());
    }

    /** Returns the key of a map or set as its type of key decodes it, and any other's text. */
    public Object decodedKey() {
        try {
            return kind() == FeedChange.Kind.MAP || kind() == FeedChange.Kind.SET ? owner.entryOf(stored) : key();
        } catch (MalformedException cutShort) {
            return key();
        }
    }

    private boolean hasKey(KeyClass<Object> keys, Object wanted) {
        return keys.stored() == owner.kind().keyType()
                && keys.checkedBy(share, owner, keyNotes).store(wanted).equals(stored);
    }

    @Override
    public String collection() {
        return owner.name();
    }

    @Override
    public FeedChange.Kind kind() {
        return switch (owner.kind()) {
            case COUNTER -> FeedChange.Kind.COUNTER;
            case QUEUE -> FeedChange.Kind.QUEUE;
            case LIST -> owner.entries().contains(stored) ? FeedChange.Kind.LIST : FeedChange.Kind.LIST_ORDER;
            default -> owner.kind().isSet() ? FeedChange.Kind.SET : FeedChange.Kind.MAP;
        };
    }

    @Override
    public String key() {
        int start = owner.prefix().length() + 1;
        return kind() == FeedChange.Kind.LIST_ORDER && start <= stored.length()
                ? Values.text(new Slice(stored.bytes(), start, stored.length() - start))
                : owner.textOf(stored);
    }

    @Override
    public <K> K key(Class<K> type) {
        return KeyClass.of(type).checkedBy(share, owner, keyNotes).at(stored);
    }

    @Override
    public <V> @Nullable V before(Class<V> type) {
        return decode(was, type);
    }

    @Override
    public <V> @Nullable V after(Class<V> type) {
        return decode(is, type);
    }

    @Override
    public @Nullable String beforeJson() {
        return json(was, Json::ofObject);
    }

    @Override
    public @Nullable String afterJson() {
        return json(is, Json::ofObject);
    }

    private <V> @Nullable V decode(byte @Nullable [] object, Class<V> type) {
        byte[] value = asValue(object);
        return value == null ? null : ObjectMapper.of(type).decode(share, stored, value);
    }

    /** Shows one of its two objects. */
    public @Nullable String json(byte @Nullable [] object, Function<byte[], String> format) {
        byte[] value = asValue(object);
        return value == null ? null : format.apply(value);
    }

    private byte @Nullable [] asValue(byte @Nullable [] object) {
        FeedChange.Kind kind = kind();
        if (kind == FeedChange.Kind.COUNTER || (kind == FeedChange.Kind.LIST_ORDER && object != null)) {
            return ObjectMapper.of(Long.class).encode(Counter.valueOf(object));
        }
        return kind == FeedChange.Kind.SET && object != null
                ? ObjectMapper.of(Boolean.class).encode(true)
                : object;
    }

    @Override
    public String toString() {
        return share + ":" + collection() + "/" + key() + " from " + beforeJson() + " to " + afterJson();
    }
}
