# Folders, the public API and typed events

## The problem

A newcomer met 29 folders in no order, and could not tell API from internals. `node` lived in the command line's module, and took its settings through a class of the simulation,
so every production server had the emulator among its dependencies. About 90 places in stories matched the trace's wording.

## Folders

| Option | Verdict |
|---|---|
| Fewer, larger modules | No: the modules' dependencies are what keeps protocol code from the real world, and coordinates are released. |
| Rename Java packages to match the folders | No: the docs of the release show class names, and nothing is gained. |
| **Keep the modules, and group them by who uses them** | Chosen. |
| Put `scenarios/` under `examples/` | No: the README's commands name it. |

Two modules are new. `process` has what a node or manager needs to be a process. `settings` has the reader of scenario files, since `--config` and `--set` use that format.
We had expected to move only `cli/server`. The recorder, the class loader, the web server and four option classes had to follow, and the scenario reader knew the names of the report's numbers.
The playback of a recording stays in `cli`, since it writes the emulator's trace, so several of the recorder's classes became public.

The move was made by a script, and rehearsed while the code was still changing. That kept the time in which nobody else could work to a few minutes.

## The public API

| Option | Verdict |
|---|---|
| Java modules with `exports` | No: services are loaded from a class path, where they have no effect. |
| An annotation on each public type | No: users would have to read the source to find the list. |
| **A page that a test reads** | Chosen. The list stands once, and the test checks signatures with ArchUnit and comments with the compiler's doclint. |

`Cluster` handed out its loop, schema and encoded calls for the gateway's sake. Those are now in `Connection`. The released docs showed `Security` and `Tls`, so they stay, public in part.

## Typed events

`Environment.trace` takes an object whose text is the line, and stories pick events by type. The text of existing lines is unchanged.
Two of the first translations were wrong, and failed. One counted every decision of the kind `DISK_ROLLED_BACK`, which also covers the very report that its story waits for. The other counted every warning of the managers.
Wording is still matched where the point is what an operator is told, but only to assert that it was said.
