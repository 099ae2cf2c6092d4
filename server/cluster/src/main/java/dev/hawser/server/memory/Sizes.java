package dev.hawser.server.memory;

/** Gives each {@link Size} its value on one server, which never changes. */
public interface Sizes {
    Sizes SHIPPED = Size::shipped;

    int of(Size size);
}
