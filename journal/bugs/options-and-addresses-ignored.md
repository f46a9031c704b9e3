# Options and addresses were ignored in silence

**Found by** a user's trial. `backup --to s3://chat/backup` said "Saved", and wrote a local directory named `s3:`. `sim` and `drill` never opened their `--config` file, even a missing one.

**Cause.** Any text is a valid path. And `TuningOptions.applyTo` applied `--set` alone, while only `settings()` read the file. No test gave `--config` to a command that takes a scenario.

**What it spoiled.** `checks/bench/scale` passed its fitted prices with `--config`, so every row of docs/scale.md had run at the built-in prices, though the page said otherwise. The page now says so, and gives three rows at the fitted prices too. One of them overloads its emulated clients, which the built-in prices had hidden. The other rows were not run again.

**The search.** Each option of each command was followed to its use. These had no effect either:

| Where | Option |
|---|---|
| `cluster up`, `node`, `manager` | `--set` with a key of another table, or of the emulator |
| `cluster up` on an existing directory | `--set store=...` |
| `load`; `drill` | `--set` with a server's setting or a fleet's key; with the emulator's hardware |
| Every command that takes a service | `--classpath` without `--service`. A new cluster then hosted the inbox. |
| `sim` | `--out`, `--shrink` and `--max-failures` in a single run; `--weigh` and the filters in an exploration |
| `restore --give-up`, `promote --give-up`, `standby --none` | The options of the usual form |
| `replay`; `manager`; `node` | `--loop` without `--dir`; `--replicas` without `--init`; `--record-mb` without `--record` |
| Every path | `HOST:/PATH`, the empty text, and `--to=~/backup`, whose `~` a shell leaves alone |

**Fix.** One converter reads every path, and refuses those three forms. `applyTo` reads the file, and `settings()` is built on it. `IdleOptions` has one table of which option needs which. A setting is declared as the servers' or the emulator's, so a new one cannot be left out.

The first pattern knew only `HOST:/PATH`, so `me@vault:backups/chat` and `s3:chat/backup`, as scp and rclone write them, still gave a local backup and success. Now a colon before the first slash makes an address, unless a digit follows it, as in `chat-03:40`.

A server warns where a command refuses. An operator may have left `--replicas` in a unit file, and a refusal would stop a roll with that manager down.

**Tests.** `IdleOptionsTest`, whose cases all fail on release 0.6 but the misspelt setting.
