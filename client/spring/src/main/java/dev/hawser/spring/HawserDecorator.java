package dev.hawser.spring;

import dev.hawser.Hawser;

/** Wraps the connection before it becomes a bean. It keeps optional libraries' types out of the class that connects. */
@FunctionalInterface
interface HawserDecorator {
    Hawser decorate(Hawser hawser);
}
