/**
 * Live shared objects with strictly serializable transactions. An application's records must be public and exported, or
 * in a package that {@code opens ... to dev.hawser}.
 */
module dev.hawser {
    requires transitive org.jspecify;
    requires dev.hawser.kernel;
    requires dev.hawser.net;
    requires org.slf4j;
    requires static kotlin.reflect;

    exports dev.hawser;
}
