package dev.hawser.client.collections;

import dev.hawser.MappingException;
import dev.hawser.Match;
import dev.hawser.Ref;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.mapping.ObjectMapper;
import dev.hawser.client.mapping.StoredRef;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.lookup.Hit;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.Json;
import dev.hawser.kernel.values.Values;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The one kind of {@link Match}.
 *
 * @param keyNotes its share's note on its key, or null if that was not fetched
 */
public record StoredMatch(Hit hit, @Nullable Pages keyNotes) implements Match {
    @Override
    public String share() {
        return hit.share();
    }

    @Override
    public String map() {
        return collection().name();
    }

    @Override
    public String key() {
        return collection().textOf(hit.key());
    }

    @Override
    public <K> K key(Class<K> type) {
        if (KeyClass.of(type).stored() != collection().kind().keyType()) {
            throw new MappingException("The key of " + this + " is no " + type.getSimpleName() + ".");
        }
        return KeyClass.of(type).checkedBy(share(), collection(), keyNotes).at(hit.key());
    }

    @Override
    public <V> V value(Class<V> type) {
        return ObjectMapper.of(type).decode(share(), hit.key(), Values.copy(hit.object()));
    }

    @Override
    public String json() {
        return Json.ofObject(Values.copy(hit.object()));
    }

    @Override
    public <V> Ref<V> ref(Class<V> type) {
        return new StoredRef<>(new ShareIdentity(share(), hit.generation()), hit.key(), type);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof StoredMatch that && hit.equals(that.hit);
    }

    @Override
    public int hashCode() {
        return hit.hashCode();
    }

    @Override
    public String toString() {
        return share() + ":" + CollectionKey.describe(hit.key());
    }

    private CollectionKey collection() {
        return Objects.requireNonNull(CollectionKey.owning(hit.key()));
    }
}
