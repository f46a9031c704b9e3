# `ServiceLoader` found none of a service's plugins

**Found by** a tester of services. A till that adds the fees listed in its jar charged 120 on one machine, and 100 on a cluster.

**Cause.** Calls ran with the launcher's context class loader, which does not see `--classpath`.

**Fix.** The service's loader is the context loader in its static initialisers, constructor, calls, `save` and `load`. That is done in `BoundService`, so nodes, the test kit and `replay` all have it.

**Test.** `OwnLibrariesTest.aServiceLoaderFindsItsPlugins`.
