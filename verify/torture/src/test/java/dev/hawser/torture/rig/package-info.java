/** Real server processes with proxies between them that understand their messages, for tests to steer. */
package dev.hawser.torture.rig;
