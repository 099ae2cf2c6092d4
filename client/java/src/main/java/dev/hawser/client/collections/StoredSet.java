package dev.hawser.client.collections;

import dev.hawser.ChangeSet;
import dev.hawser.ReadContext;
import dev.hawser.SharedSet;
import dev.hawser.Transaction;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Fields;
import dev.hawser.kernel.values.CollectionKind;
import java.util.List;

/** A set, as one object without fields for each element. */
public final class StoredSet<E> extends StoredCollection implements SharedSet<E> {
    private final KeyClass<E> elementClass;

    public StoredSet(ShareIdentity share, String name, Class<E> elementType) {
        super(share, name, CollectionKind.setOf(KeyClass.of(elementType).stored()), KeyClass.of(elementType));
        elementClass = KeyClass.of(elementType);
    }

    @Override
    public boolean contains(ReadContext context, E element) {
        return reader(context).get(locate(context, element)) != null;
    }

    @Override
    public void add(Transaction tx, E element) {
        adder(tx).write(new Change.Put(locate(tx, element), Fields.NONE));
    }

    @Override
    public void remove(Transaction tx, E element) {
        writer(tx).write(new Change.Delete(locate(tx, element)));
    }

    @Override
    public List<E> elements(ReadContext context) {
        KeyClass<E>.Keys own = elementClass.checkedBy(this, reader(context));
        return collect(context, keys.range(), (key, object) -> own.at(key));
    }

    @Override
    public int size(ReadContext context) {
        return count(context, keys.range());
    }

    @Override
    public List<E> changedElements(ChangeSet changes) {
        return changed(changes).stream()
                .map(elementClass.checkedBy(this, changes)::at)
                .toList();
    }

    private Key locate(ReadContext context, E element) {
        return elementClass.locate(this, context, element);
    }
}
