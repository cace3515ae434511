"""Prints the ID token that the authorization code flow of provider.js gives. Arguments: ISSUER CLIENT_ID PERSON."""
import base64
import json
import sys
import urllib.error
import urllib.parse
import urllib.request

issuer, client_id, person = sys.argv[1:]
opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPCookieProcessor())


def send_form(url, **fields):
    """Returns the URL at the end of the redirects, which may not exist."""
    try:
        return opener.open(url, urllib.parse.urlencode(fields).encode() or None).url
    except urllib.error.HTTPError as error:
        return error.url


redirect_uri = issuer + "/done"
url = send_form(issuer + "/auth?" + urllib.parse.urlencode(dict(client_id=client_id, response_type="code", scope="openid", redirect_uri=redirect_uri)))
url = send_form(send_form(url, prompt="login", login=person, password="any"), prompt="consent")
code = urllib.parse.parse_qs(urllib.parse.urlparse(url).query)["code"][0]
request = urllib.request.Request(
    issuer + "/token",
    urllib.parse.urlencode(dict(grant_type="authorization_code", code=code, redirect_uri=redirect_uri)).encode(),
    {"Authorization": "Basic " + base64.b64encode(f"{client_id}:secret".encode()).decode()},
)
print(json.load(opener.open(request))["id_token"])
