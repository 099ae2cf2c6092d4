package dev.hawser.client.collections;

import dev.hawser.MappingException;
import dev.hawser.client.values.CollectionKey;
import dev.hawser.client.values.KeyType;
import dev.hawser.kernel.keys.Key;
import java.util.UUID;

/** A Java class that can serve as a key, and how it is stored. */
record KeyClass<K>(Class<K> javaType, KeyType stored) {
    static <K> KeyClass<K> of(Class<K> type) {
        if (type == String.class) {
            return new KeyClass<>(type, KeyType.STRING);
        }
        if (type == Long.class || type == Integer.class) {
            return new KeyClass<>(type, KeyType.INTEGER);
        }
        if (type == UUID.class) {
            return new KeyClass<>(type, KeyType.UUID);
        }
        throw new MappingException(type.getName() + " cannot be a key. Use String, Long, Integer or UUID.");
    }

    /** Returns the key that is stored so in the collection. */
    K in(CollectionKey collection, Key stored) {
        Object key = collection.entryOf(stored);
        if (javaType == Integer.class && key instanceof Long number) {
            if (number != number.intValue()) {
                throw new MappingException(
                        "The key " + number + " in '" + collection.name() + "' is no Integer. Use Long keys.");
            }
            return javaType.cast(number.intValue());
        }
        return javaType.cast(key);
    }
}
