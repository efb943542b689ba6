import forkwood
import pytest
from cluster import PATIENT, running


@pytest.fixture
def cluster():
    with running("--voters", 1, "--profile", "aztec") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    return forkwood.connect(cluster.config, **PATIENT)
