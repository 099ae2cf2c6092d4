package dev.hawser.kernel.values;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a collection is. The code ends its name in every key, so it is below the first printable character. */
public enum CollectionKind {
    STRING_MAP(KeyType.STRING),
    INTEGER_MAP(KeyType.INTEGER),
    UUID_MAP(KeyType.UUID),
    STRING_SET(KeyType.STRING),
    INTEGER_SET(KeyType.INTEGER),
    UUID_SET(KeyType.UUID),
    COUNTER(KeyType.STRING),
    QUEUE(KeyType.STRING),
    LIST(KeyType.STRING),
    TUPLE_MAP(KeyType.TUPLE),
    TUPLE_SET(KeyType.TUPLE);

    private static final CollectionKind[] ALL = values();

    private final KeyType keyType;

    CollectionKind(KeyType keyType) {
        this.keyType = keyType;
    }

    public static CollectionKind mapOf(KeyType keyType) {
        return keyType == KeyType.TUPLE ? TUPLE_MAP : ALL[STRING_MAP.ordinal() + keyType.ordinal()];
    }

    public static CollectionKind setOf(KeyType keyType) {
        return keyType == KeyType.TUPLE ? TUPLE_SET : ALL[STRING_SET.ordinal() + keyType.ordinal()];
    }

    static @Nullable CollectionKind withCode(int code) {
        return code >= 1 && code <= ALL.length ? ALL[code - 1] : null;
    }

    public int code() {
        return ordinal() + 1;
    }

    public KeyType keyType() {
        return keyType;
    }

    /** Returns the kinds that differ from this one only in the type of their keys. */
    public List<CollectionKind> withOtherKeys() {
        if (!isSet() && this != mapOf(keyType)) {
            return List.of();
        }
        List<CollectionKind> others = new ArrayList<>();
        for (KeyType other : KeyType.values()) {
            if (other != keyType) {
                others.add(isSet() ? setOf(other) : mapOf(other));
            }
        }
        return others;
    }

    public boolean isSet() {
        return this == setOf(keyType);
    }
}
