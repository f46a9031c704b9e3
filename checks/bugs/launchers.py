"""What differs between the releases that the scripts are run against."""
import functools, subprocess

OPTION = "--allow-unordered-writes"


@functools.cache
def unordered_writes(launcher):
    """The options with which a gateway takes writes that have an id and no AFTER. Up to 0.6 it needs none."""
    usage = subprocess.run([launcher, "gateway", "--help"], capture_output=True, text=True).stdout
    return [OPTION] if OPTION in usage else []
