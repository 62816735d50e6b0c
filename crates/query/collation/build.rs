//! Links the system's ICU, as PostgreSQL's `configure` does.

fn main() -> Result<(), pkg_config::Error> {
    pkg_config::probe_library("icu-uc")?;
    let version = pkg_config::probe_library("icu-i18n")?.version;
    let major_version = version.split('.').next().unwrap_or_default();
    println!("cargo::rustc-env=ICU_MAJOR_VERSION={major_version}");
    Ok(())
}
