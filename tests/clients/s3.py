"""A backup to an S3 server that checks signatures, restored to a cluster of another size and compared."""

import json
import logging
import os
import subprocess
import sys

import boto3
from moto import settings
from moto.server import ThreadedMotoServer

hexad, source, target = sys.argv[1:]
PREFIX = "montag[früh]"
PLACE = f"s3://backups/{PREFIX}"


def start_s3():
    """Gives a client, and the environment that lets hexad use the server."""
    logging.getLogger("werkzeug").setLevel(logging.ERROR)
    server = ThreadedMotoServer("127.0.0.1", 0, verbose=False)
    server.start()
    url = "http://%s:%d" % server.get_host_and_port()
    session = boto3.Session("setting", "up", region_name="us-east-1")
    session.client("s3", endpoint_url=url).create_bucket(Bucket="backups")
    iam = session.client("iam", endpoint_url=url)
    iam.create_user(UserName="operator")
    policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}]}
    iam.put_user_policy(UserName="operator", PolicyName="all", PolicyDocument=json.dumps(policy))
    key = iam.create_access_key(UserName="operator")["AccessKey"]
    settings.INITIAL_NO_AUTH_ACTION_COUNT = 0  # From here on, every request must be signed.
    client = boto3.client(
        "s3", "us-east-1", endpoint_url=url, aws_access_key_id=key["AccessKeyId"], aws_secret_access_key=key["SecretAccessKey"]
    )
    return client, {
        "AWS_ENDPOINT": url,
        "AWS_ALLOW_HTTP": "true",
        "AWS_REGION": "us-east-1",
        "AWS_ACCESS_KEY_ID": key["AccessKeyId"],
        "AWS_SECRET_ACCESS_KEY": key["SecretAccessKey"],
    }


def run(command, endpoint, *arguments, status=0, **changes):
    environment = {"PATH": os.environ["PATH"], **s3, **changes}
    done = subprocess.run([hexad, command, "--endpoint", endpoint, *arguments], env=environment, capture_output=True)
    assert done.returncode == status, done.stderr
    return done


client, s3 = start_s3()
client.put_object(Bucket="backups", Key=f"{PREFIX}/")  # This is how a console creates a folder.
assert b"403" in run("backup", source, PLACE, status=1, AWS_SECRET_ACCESS_KEY="wrong").stderr
run("backup", source, PLACE)
assert f"{PREFIX}/manifest.json" in [file["Key"] for file in client.list_objects_v2(Bucket="backups")["Contents"]]
assert b"not empty" in run("backup", source, PLACE, status=1).stderr
assert b"not a whole backup" in run("restore", target, "s3://backups/sunday", status=1).stderr
run("restore", target, PLACE)
original, restored = (sorted(run("dump", endpoint).stdout.splitlines()) for endpoint in (source, target))
assert len(original) > 100_000 and original == restored
