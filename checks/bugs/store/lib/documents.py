"""The rig, with the service of documents."""
import rig
from rig import *

def ordinary_disk(megabytes_a_second):
    out = TMP + '/ssd.so'
    if not os.path.exists(out): subprocess.run(['gcc', '-O2', '-w', '-shared', '-fPIC', '-o', out, HERE + '/ssd.c', '-lpthread'], check=True)
    return {'LD_PRELOAD': out, 'DISK_MB_S': str(megabytes_a_second)}

class Cluster(rig.Cluster):
    def __init__(s, *shape, service=None, **how):
        if service is None: service = ['--service', 'StoredDocs', '--classpath', classes(HERE + '/Docs.java', HERE + '/StoredDocs.java')]
        super().__init__(*shape, service=service, **how)
