"""Small processes on one block of loopback ports."""
from script import *

limit_time(235)
until = seconds_until
OPTS = SMALL_JVM % 500
JAVA = jdk("java")
KEYS = f"{TMP}/keys"  # only a cluster with TLS makes them


def program(*command, env=None):
    """A client program, with pipes for its input and output."""
    with open(f"{TMP}/logs/program.log", "ab") as errors:
        p = subprocess.Popen(list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=errors,
                             text=True, bufsize=1, env=env)
    STARTED.append(p)
    return p


def javac(name, *sources, classpath=None):
    return compile_into(f"{TMP}/{name}", *sources, classpath=classpath)
